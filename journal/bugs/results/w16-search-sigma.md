# W16: a search missed a word that ends in a sigma

Found by the independent test of 0.3.0 (`search_misses_word_ending_in_sigma`): `ΚΡΑΣ` did not find `ΚΡΑΣΙ`.

**Cause.** The lower case of a sigma depends on its position. `WEISS` and `Weißwein`, or `KIRMIZI` and `kırmızı`, failed for a like reason.

**Fix.** Searches compare upper case, also in the console. Replacing only the final sigma was the first idea. It would have changed the meaning of the
words in stored tiers, whose counts then mix two definitions. Those words are in lower case, so an `ItemGroup` keeps the old comparison for them, and no
new query selects them. The filter of a saved result of 0.3.0 lacks `foldsCase`, and keeps its rows.

**Cost.** The rows of saved results have format 3. The first search for each word after an upgrade builds its tier again.

**Tests.** `ItemsetFilterTest.searchIgnoresEveryDifferenceOfCase`, `storedWordsOfAnEarlierReleaseKeepTheirItems`.
