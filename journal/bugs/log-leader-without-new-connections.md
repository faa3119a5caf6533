# A log node keeps leading although it accepts no connection

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** A log node that accepts no new connection, as without free file descriptors, keeps leading, so a restarted gateway cannot write to its shards. Stop the node.

**Cause,** by reading. The probe streams of its peers stay open, so none starts an election. A relay needs a new connection to that node too.

**Test.** `TestNewGatewayWritesWhileTheLogLeaderAcceptsNoConnection`, expected to fail.
