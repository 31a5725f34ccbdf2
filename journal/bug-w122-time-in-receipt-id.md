# W122: a time in a receipt id had another text in each reader

**Found by** the independent test of the clients. 0.3.0 has it too, and a refusal of this release advises such ids.

**How it showed.** `--basket-column Time,Receipt` loaded a Parquet file with ids such as `2027-01-05T08:00:37`. The same rows from Python, or from a CSV export, had `2027-01-05 08:00:37`, and counted again.

**Cause.** Each reader formats a typed value with its own library, and ids are exact text.

**Fix.** Neither spelling can change, because both are stored. The lookup compares the fields that are ISO times by their value (`IdTimes`), and reports another spelling as `unnormalized`, which both clients refuse.
That covers the separator, omitted seconds, fractions, offsets, and a midnight that is written as a date. It needs no equal items, so a correction is refused too.

**Still open.** Parquet's duration becomes an integer without its unit, and pandas writes `0 days 08:00:37`. The site cannot tell that integer from a number. Refusing durations would stop jobs that
use one reader and are right today. Two concurrent loads both pass their lookup, because the insert's own check ([W97](bug-w87-plain-ids-beside-marked-ids.md)) parses no times.

**Cost.** A lookup decodes the ids of each batch that has a colon in one; not timed.

**Tests.** `CompositeIdTest.otherSpellingOfATimeIsRefused` and `otherTimeIsAnotherReceipt`. Expected to fail: `durationInAnotherSpellingCountsOnce`.
