# A standby followed a switch to other attribute types

**Found by** an independent model-run test. A switch declared an attribute as `timestamp`. The standby kept `string`, reported a lag of 0.1 s, and returned an ordered scan in the opposite order.

**Cause.** The mirror compared a successor's metric and vector type, but not its attribute types.

**Fix.** The mirror stops, unless `--attribute-types` names the standby's types.

**Test.** `TestMirrorStopsAtASuccessorWithOtherAttributeTypes`.
