# W36: separate tables counted again

**Found** by the independent test of loading, in the changes for 0.4.0. Two tills numbered from 1. After `--separate-tables --replace-dates`, the same files without the second option gave 600 baskets for 400.
After `till1.csv` was renamed and a new one had the next date, the directory gave 800 for 400.

**Cause.** [Two equal tables both count](l4-separate-tables.md), so a table did not see the *sources* of the command's other tables. A replacement has one source for
all, and a rotated file's batches have the source of its successor.

**Fix.** Each stored *batch* has at most one owner, and is hidden from the other tables. First each table takes the batches of its own source that it still contains.
Then the tables are resolved in order, and take what they match of the rest.

Two kinds of match must give no ownership, or the next table would be inserted again: that of all inputs' sum with a concatenation, and a second
source that has the same baskets as the first. `Resolution` therefore has `ownedBatches` beside `matchedBatches`.

**Cost.** One more search of each table for its own batches. A rotated table below 100 baskets is refused like any small renamed file.

**Tests.** `IngestCommandTest.separateTablesAreRecognizedAfterTheyHaveReplacedADate` and `rotatedSeparateTablesCountOnce`, each with equal and with different tables.
