# W76: a view whose type was in capitals was ignored

**Found by** the independent test of the clients.

**How it showed.** HTTP saved `{"type": "RULES", "minConfidence": 0.3}`. `rules --saved` gave 581 rules, Python all 3,638, and the console itemsets.

**Cause.** The API ignores the case of the type and returned it as sent. Python and the console compared it with lower case.

**Fix.** `SavedView.describeView` returns it in lower case, which also covers stored views and other clients.

**Cost.** None. The stored document is unchanged.

**Test.** `SavedResultsTest.describesTheViewTypeInLowerCase`.
