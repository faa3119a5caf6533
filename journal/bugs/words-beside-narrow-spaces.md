# Keyword searches missed words beside a narrow space or an emoji

**Found by** an independent model-run test, with Debian's translations and Unicode's list of emoji.

**Symptom.** "plage" did not find "plage !" with the narrow no-break space of French, nor "sunrise" a title with a keycap emoji before that word. "3" found the keycap. Cherokee did not match across case.

**Cause.** Annex 29 joins that space and 16 emoji to a word, and the folding ran after the segmentation, so the stored word was "plage ". `x/text` exchanges the two cases of Cherokee instead of folding them.

**Fix.** A folded segment is split again if it has anything but letters, numbers and marks. Keycaps, letter emoji and skin tones separate words. Cherokee folds to uppercase.
[Stored indexes rebuild themselves](../analyzer-versions.md).

Normalizing before the segmentation would also remove the space, but it turns "Brand™" into one word and "1½" into 11 and 2.

**Cost.** On one sentence each, the analysis took about 0.95 instead of 0.76 µs for English, 14 instead of 8.7 µs for French, and 17 instead of 14.8 µs for Russian. Single runs differed by up to 70%.

**Tests.** `TestWordsOfEachVersion` and `TestEveryLetterIsFoundByItsOtherCasesAndForms`. Once, none of the 4,733 sequences of Unicode 15's `emoji-test.txt` was a word or hid one.
