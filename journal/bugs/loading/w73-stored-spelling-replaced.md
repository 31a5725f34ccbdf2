# W73: the clients replaced a correctly spelled item

**Found by** the independent test of the clients, in the fix of [W19](../readers/w19-keys-spellings-encodings.md).

**How it showed.** HTTP had stored an item with a no-break space. `count` gave an exact 0 for 100 while its only site restarted. A saved result lost its rows
when the baskets expired, in Python even without an argument. A watch that began before the first sale listed its excluded item.

**Cause.** `ItemSpellings` and `spellings.py` took a lower bound of 0 in the live window as proof that a spelling was absent, whatever the request read.

**Fix.** An item is sent as typed. It is replaced only if exact counts of all sites show the normalized spelling and not the typed one. That lookup waits for
absent sites if the request does. A watch and a saved result replace nothing; they refuse an item of which they see only the normalized spelling.
A saved result consults only its rows, and its view is not examined. Filters that name both spellings are sent as they are.

| Not chosen | Why |
|---|---|
| Never replace or refuse | W19: a decomposed accent gives an exact 0 |
| Exclude both spellings | They are two items if HTTP has stored both |
| Count only the sites in scope | One argument would name different items in different scopes |

**Cost.** An analyst, whose 0 is masked, gets a refusal with the stored spelling, as does anyone while a site is absent.
If all sites are current and neither spelling is visible, the answer is about the typed one, as in 0.3.0; a watch warns of that.
The lookup precedes the request, so it misses a first sale of the typed spelling between the two.

**Tests.** `ItemSpellingsTest.replacesOnlyASpellingThatIsProvedAbsent` and `test_absent_spelling_is_not_replaced`.

## Regressions of the fix

**Found by** the independent test of the readers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A view that Python saved with a decomposed accent gave 0 rows, or ignored `exclude` | It was resolved neither when saved nor when read | `save_result` resolves it like a download's options | `test_saved_view_gets_the_stored_spelling` |
| Such a filter gave an exact 0 rows for 2 while the item's only site restarted | With neither spelling visible, the request went on. `query` also set `allowLag` after its lookup. | That is refused while a site is absent; with `--allow-lag none`, the lookup waits | `ItemSpellingsTest.replacesOnlyASpellingThatIsProvedAbsent`, `test_unnormalized_item_is_refused_beside_an_absent_site` |
| `["tea", " jam"]` counted 100 alone, and 0 beside `["jam"]` | Both spellings anywhere in a request disabled the lookup | That holds only for filters | `ItemSpellingsTest.resolvesEachCountedItemsetIndependently`, `test_each_counted_itemset_gets_the_stored_spelling` |

Two expectations of the first fix asserted the last two bugs, and now assert the refusal and the right count.

**Cost.** While a site is absent, even outside the scope, an unnormalized item that no other site has is refused. So is an analyst's count of both spellings if only the normalized one is visible.
