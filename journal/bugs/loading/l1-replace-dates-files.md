# L1: `--replace-dates` with several files kept only the last

**Found** by the independent test of 0.3.0: `ingest till1.csv till2.csv --replace-dates` left 7 of 17 baskets, with status 0.

**Cause.** `IngestCommand` ran one `FileIngester` after another, so each file was its own replacement and cleared the one before it.

**Fix.** `CommandIngester` plans the command as a whole. For a replacement, the parts of all files are staged for each site and activated by
one record. The site refuses parts that share an id, so `InputOverlap` drops the receipts that an earlier file has. A copy of a file without ids
is found by comparing it with the batches that the earlier files will add. Parts must be named `ID.1`, `ID.2` and so on, so the files get one source, which
differs from that of the first file alone.

| Other places that treated a file as the command | State |
|---|---|
| Routing and option checks ran after earlier files were sent | Fixed: [O4](o4-later-bad-row.md) |
| `--replace` counted the other files' receipts as "the input lacks" | Fixed: counted once for the command |
| `--site` checked the site column of each file, so two files merged the receipts of two stores | Fixed: all values of the command are checked |
| With a token, `--site` knew only its own site, and stored the rows of another site there | Fixed: the check uses all sites of the cluster file. `--url` names no other sites. |
| `--batch-id` with a directory of `--separate-tables` used one id for all tables | Refused |
| A site that was down delayed each later file by the retry time | Fixed: each site works through the files by itself |
| A file without ids before one with ids made the site refuse the second | Fixed: inputs with ids are sent first |

**Not chosen.** Merging the files into one spooled input would have been shorter, but each file has its own source and line of output in a plain load.

**Cost.** One line of output for a replacement by several files. 16 bytes and their hash table for each receipt of a site and date that two files have.

**Tests.** `IngestCommandTest.replaceDatesKeepsAllFilesInOneSequence`, `filesWithoutIdsAreRecognizedAfterTheyHaveReplacedADate`,
`replaceReportsTheReceiptsThatAllFilesLack`, `siteOptionDoesNotMergeTheStoresOfSeveralFiles`, and the [model test](../../decisions/loading-model-test.md).
