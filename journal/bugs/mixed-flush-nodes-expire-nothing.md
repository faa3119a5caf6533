# Flush nodes of two releases left the expiry to each other

**Found by** an independent model-run test, which upgraded only the first of two flush nodes from 362a797c. No snapshot or dropped collection expired.

**Cause.** That release gives the expiry to the first name, and the next one to the oldest registration.

**Fix.** Below feature version 5, a node runs the expiry if either rule selects it. Two nodes only repeat each other's work.

**Test.** `TestFirstNodeAlsoRunsExpiryBesideNodesOfFeatureVersion4`.

**Cost.** None.
