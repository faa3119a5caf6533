# Thai, Chinese and hiragana matched by single letters

**Found by** an independent model-run test.

**Symptom.** The Thai word for cat matched 571 of 1,000 messages, none of which had it. With `and`, its three letters could be anywhere.

**Cause.** Annex 29 leaves these scripts to a dictionary, and otherwise makes each letter a word.

**Fix.** In a run of such a script, each pair of adjacent letters is a word. A letter includes its combining marks. A row also has its single letters, because many Chinese words have one,
and a query uses those only for a run of one letter. Katakana keeps its whole runs. [Stored indexes rebuild themselves](../analyzer-versions.md).

**Cost.** Such rows have twice the postings and count as twice as long for BM25, and their analysis takes about as long as before. With `or`, a row that shares one pair with a word still matches, below those that have all pairs.
With `and`, the pair across two words of a text must occur too, unless a space separates them. A long Thai text reaches the limit of 64 distinct words sooner, because pairs repeat less than letters.

**Tests.** `TestWordsOfEachVersion` and `TestRowWithoutSpacesHasTheWordsOfEachOfItsParts`. The first version let two combining marks of the Han script start a run,
which 148 cases of Unicode's normalization test revealed.
