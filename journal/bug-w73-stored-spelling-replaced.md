# W73: the clients replaced a correctly spelled item

**Found by** the independent test of the clients, in the fix of [W19](bug-w19-keys-spellings-encodings.md).

**How it showed.** HTTP had stored an item with a no-break space. `count` gave an exact 0 for 100 while its only site restarted. A saved result lost its rows
when the baskets expired, in Python even without an argument. A watch that began before the first sale listed its excluded item.

**Cause.** `ItemSpellings` and `spellings.py` took a lower bound of 0 in the live window as proof that a spelling was absent, whatever the request read.

**Fix.** An item is sent as typed. It is replaced only if exact counts of all sites show the normalized spelling and not the typed one. That lookup waits for
absent sites if the request does. A watch and a saved result replace nothing; they refuse an item of which they see only the normalized spelling.
A saved result consults only its rows, and its view is not examined. A request that names both spellings is sent as it is.

| Not chosen | Why |
|---|---|
| Never replace or refuse | W19: a decomposed accent gives an exact 0 |
| Exclude both spellings | They are two items if HTTP has stored both |
| Count only the sites in scope | One argument would name different items in different scopes |

**Cost.** An analyst, whose 0 is masked, gets a refusal with the stored spelling, as does anyone while a site is absent.
If neither spelling is visible, the answer is about the typed one, as in 0.3.0; a watch warns of that.
The lookup precedes the request, so it misses a first sale of the typed spelling between the two.

**Tests.** `ItemSpellingsTest.replacesOnlyASpellingThatIsProvedAbsent` and `test_absent_spelling_is_not_replaced`.
