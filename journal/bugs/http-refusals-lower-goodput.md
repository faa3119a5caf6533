# Refused HTTP inserts lower a gateway's goodput

**Open.** Found by the project's model-run load tests. No fix was tried in this round.

**Symptom.** If refused HTTP inserts saturate a gateway's cores, its goodput falls to 32-73%, and calls can time out.

**Cause,** by reading. A refusal costs about 0.3 ms of CPU over HTTP, against 0.1 ms over gRPC ([measurements](../insert-credits.md)).

**Test.** None. The loss is a speed on saturated cores.
