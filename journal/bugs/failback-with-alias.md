# The manual's failback and change of model failed

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** With an alias, the reverse mirror of a failback was refused. After a change of model, keyword searches failed.

**Cause.** A mirror refused an alias as its target, the example gave the standby the applications' name, and the steps named only the vector index.

**Fix.** The target may be an alias of a standby, and `--switch-alias` may be the own name of a target in another cluster. The steps give the standby an alias, and name both indexes.

**Cost.** None.

**Test.** `TestFailoverAndFailbackKeepTheAliasAndBothIndexes`.
