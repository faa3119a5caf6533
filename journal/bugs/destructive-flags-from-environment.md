# The environment made destructive choices

**Found by** independent model-run tests. Every pod has `VECLOG_ZONE`, so `veclog declare-lost` in a surviving pod declared its own zone lost. Beside an old log disk, that lost 100 acknowledged rows.
A leftover `VECLOG_PURGE` made a plain drop final.

**Cause.** Every flag of every command came from its variable. A rebuild also accepted the declaration of a log node that had just offered its copy of the metadata, so a mistyped name did the same.

**Fix.** The flags in `commandLineFlags` ignore their variables, and the command says so. They destroy data, select what is destroyed or left out, or skip a check.
`--condition` and `--expected-id` still come from the environment, because ignoring them would widen a delete. A rebuild refuses to declare a log node lost that offers a copy.
A second test found `--ambiguous-rows` and `snapshot create --retention` missing from the list, and `update --set` was added with them.

A list of the permitted flags would also cover future ones, but would break documented uses such as `VECLOG_TO` for a backup. An error instead of a message would stop `declare-lost` in every pod.

**Tests.** `TestDestructiveFlagsIgnoreTheEnvironment` and `TestRebuildRefusesToDeclareARunningLogNodeLost`.

**Cost.** A script that set one of these variables must pass the flag.
