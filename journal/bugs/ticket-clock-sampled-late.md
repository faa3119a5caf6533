# A write was rejected as too old, without a new ticket

**Found by** an independent test (model-run), once: a Python write that spanned a restart of every node failed with the error for a sequence that is too old.

**Symptom.** The error was not retryable, and had neither the cause nor a new [ticket](write-tickets.md), which both clients would have used to repeat the write.

**Cause.** A gateway that knows none of a ticket's clocks sends the write with the highest age, and the log rejects it. The gateway then computed the age again, to decide whether the ticket was to blame.
If it had meanwhile taken its first sample of one of those clocks, as just after its own or that log node's start, the ticket seemed valid.
A test that forces this order gives such an error. That it caused the one observed failure is an inference.

**Fix.** The decision also uses the age from before the attempt, in unary calls, write streams and claims of an alias's target.

**Cost.** One more decoding of the ticket for each write.

**Test.** `TestTicketIsReplacedIfItsClockIsFirstSampledDuringTheWrite` failed on all three paths without the fix.
