# Writes stayed refused after a switch, and nothing reported a stopped mirror

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** Writes failed until an operator acted: beside a lost zone, after an outage of the meta nodes, and after a supervisor had restarted the standby's mirror. No status reported a killed move between clusters.

**Cause.** Only the command ended a fence, the alias was first announced after the retirement, and the last mirror always won.

**Fix.** See the [state machine](../write-state-machine.md). The checks precede the fence, the gateways end it after its timeout, and a mirror waits for a running switch. A retired source is reported until the command has recorded the promotion. The gateways mark a standby whose mirror has copied nothing for 30 s, for the status and `VeclogMirrorStopped`. A mirror that fails sets that mark itself, and a restart keeps it until every part has advanced; our first version never reported a mirror that a supervisor kept restarting.

**Cost.** Each gateway lists the keys of the mirror checkpoints every 5 s while a mirror runs. A standby that is refreshed only by `--until-caught-up` is reported between the runs.

**Test.** `TestClusterEndsTheFenceOfAKilledSwitch`, `TestSwitchBesideALostZoneIsRefusedBeforeItsFence`, `TestMirrorThatStartsDuringASwitchWaitsForItsFailure` and `TestStatusReportsAStoppedMirror`.
