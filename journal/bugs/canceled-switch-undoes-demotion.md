# A canceled switch promoted a source that had been demoted

**Found by** an independent model-run test of the redesigned switch, in 6 of 6 runs. An operator demoted the source while its fence was pending. The switch failed and made the source writable, so after the target's promotion both copies accepted writes. 7578b9bf did not have this bug.

**Cause.** After a conflict the command kept the source's new description, and its cleanup took an equal epoch as proof of its own fence. The model test missed it, because it models the command's intended steps.

**Fix.** The cleanup changes only a source that is fenced for its own target, or writable and unchanged.

**Test.** `TestCanceledSwitchKeepsTheDemotionOfItsSource`.
