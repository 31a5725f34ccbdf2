# W122: a time in a receipt id had another text in each reader

**Found by** the independent test of the clients. 0.3.0 has it too, and a refusal of this release advises such ids.

**How it showed.** `--basket-column Time,Receipt` loaded a Parquet file with ids such as `2027-01-05T08:00:37`. The same rows from Python, or from a CSV export, had `2027-01-05 08:00:37`, and counted again.

**Cause.** Each reader formats a typed value with its own library, and ids are exact text.

**Undone attempt** (4aea553f). Neither spelling can change, because both are stored. The lookup parsed the ISO times in stored and requested ids, and both clients refused another spelling of one value.
Its independent test found two regressions. Beside 90 days of such ids, 50 undated receipts took 41 s instead of 2.3 s, so a job that runs each minute fell behind. And such a match needs no equal items,
so a backfill of another day was refused, with advice to expire a valid one.

**Not tried.** Hashing the other spellings of the request's ids would cost no time for stored ones, but cannot know their offset or unit. Refusing typed times would stop jobs that use one reader and are right today.

**Test.** `CompositeIdTest.otherSpellingOfATimeCountsOnce` is expected to fail.
