# A mirror named the wrong cause if its source was dropped while it copied settings

**Found by** one failure of `TestMirrorCopiesASourceWithANewIDOnlyAfterADemotion` on a loaded machine. The mirror exited with "copy the import history: collection does not exist", instead of saying that the target keeps its rows.

**Cause.** The source was dropped between its description and a later call of `copySettings`.

**Fix.** After such an error the mirror describes the source again, and handles a replaced source as its other tasks do.

**Test.** Only that test covers it, and rarely, because two other tasks of the mirror usually notice the drop first.
