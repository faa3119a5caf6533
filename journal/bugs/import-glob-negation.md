# The glob `[!a]*` selected the opposite of a shell

**Found by** an independent test of the connectors (model-run).

**Symptom.** The quoted glob imported the files that start with `a`.

**Cause.** Go's `path.Match` negates a class only with `^`.

**Fix.** `[!` is translated. A glob also fails now at an entry that cannot be examined, which it used to skip although it might be a directory.

**Test.** `TestGlobNegatesAClassAsAShellDoes`. **Cost.** None.
