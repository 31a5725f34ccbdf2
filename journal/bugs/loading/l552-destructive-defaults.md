# L552, L553, W554: `erase` and `--replace-dates` removed more than was meant

**Found by** the inventory of the project's own documents (L552, L553), and the independent test of loading (W554).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| L552 | `erase --receipt 17` erased three customers' receipts where tills reuse numbers | [L274](l274-erasure-of-reused-numbers.md) had only added an option | The site searches all dates first, and refuses several unless both bounds or `--all-dates` are given |
| L553 | An empty export removed 600 baskets, with status 0 | A named date without rows was emptied | `WriteConditions` refuses that for a date that has baskets, in the check and in the commit, without `--allow-empty-dates` |
| W554 | A site whose rows were only returns kept its wrong baskets | It had no partition, and so got no request. That was meant to keep a stray return from clearing a site, which the refusal above now does. | It is overwritten like any other site of the input |

A till's `replaceDates=true` is unchanged: it names each date with its own body, and tills must keep working without a step.

**Cost.** An erasure reads the dates that have the id twice. A backfill over a date that is rightly empty now needs the option once.

**Tests.** `EraseOutputTest`, `OverwriteTest` (three cases that had asserted the old behaviour), `LoadContractTest.overwriteChangesExactlyItsDatesInOneSequence`, and three cases in Python's `test_loading.py`.
The earlier versions of those Java tests passed on 0.5.0 with the opposite expectation.
