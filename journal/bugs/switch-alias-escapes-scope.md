# A scoped key gave itself a lasting alias

**Found by** an independent model-run test of 7578b9bf.

**Symptom.** An `admin` key that reached a collection only through an alias attached another alias to it with `switch_alias`, and kept reading it after the first alias had moved.

**Cause.** The scope check saw only the names in the request.

**Fix.** A call that sets an alias beside a write state needs the own name of the collection. A switch also needs that of a local source, and every alias that it moves.

**Cost.** A key for a switch must cover all aliases of the source.

**Test.** `TestSwitchNeedsTheScopeOfEveryNameThatItChanges`.
