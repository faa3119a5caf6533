# `restart.sh` could not roll back a broken pod

**Found by** an independent test of assumptions (model-run), by reading. After a bad image or setting, the corrected run waited an hour for the broken pod and exited.

**Cause.** It waited for every pod before each deletion, and the `OnDelete` strategy replaces none by itself. Its selector also missed pods that had not been created.

**Fix.** It first replaces the pods of outdated revisions that stay unready for a minute, newest first, and gives each 10 minutes. It also waits until each StatefulSet has all its pods.

**Test.** `TestRestartScriptReplacesBrokenPodsAndWaitsForMissingOnes` failed before the fix. It uses a mock of `kubectl`; the script has not run on Kubernetes.

**Cost.** A broken pod is replaced twice. A drained gateway or meta pod is never ready, and still blocks the script until it is scaled away.
