# L48: a correction overwrote the previous day after an upgrade

**Found by** the independent test of the clients.

**How it showed.** Release 0.3.0 loaded an undated file after each midnight, and the receipt ids restart. `--replace` of the second file with the date of its sales left 20 and 600 baskets for 320 and 300.

**Cause.** `FileIngester.findReceipts` omitted every id that the input's own date has from the lookup on later dates, also one with other items.

**Fix.** Unless most matches of the own date are equal, two or more changed receipts are looked up on the next 7 dates that an earlier release may have loaded without a date.

| Not chosen | Reason |
|---|---|
| All later dates | Correcting a year would take one lookup for each pair of dates, as in [O91](w84-reordered-part.md) |
| The lookup of overlaps | A run of 8 standing orders would refuse a valid correction |
| A single receipt | It equals that of another date by coincidence, as in [O64](o64-late-receipt-after-upgrade.md) |

**Limit.** A file with only corrected receipts equals nothing that is stored, so it replaces the receipts of the date that the user states.

**Cost.** Up to 7 lookups for each mostly changed date. A nightly load needs none.

**Tests.** `ArrivalDateTest.correctionDoesNotOverwriteThePreviousDay`. Against regressions: `correctionOfEveryReceiptIsNotLookedUpOnEveryLaterDate`.
