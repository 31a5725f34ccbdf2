# O43: files that `--replace-dates` loaded together are refused afterwards

**Found** by the second independent test of loading. After `ingest a b --replace-dates`, `ingest a b` is refused if `a` was appended to. Unchanged `--separate-tables` are refused if each date has fewer than 100 baskets
in all. Nothing is inserted or lost. Passing `--replace-dates` again loads them.

**Cause.** A replacement has one combined source (`FileIngester.combineSources`), which is no file's own. `SourceResolver.compareContent` therefore needs 100 equal baskets at one site and date, and accepts some of a
source's batches only if they cover the input's whole partition.

**Attempts.** Counting runs of small batches ([W49](w49-directory-of-small-files.md)) fixes neither case. Accepting a partial match when the command's other inputs match the remaining batches was considered, but not implemented:
inputs are resolved one at a time, and the refusal that would move is the one that stops an edited file from counting twice. The two earlier changes of this comparison each caused a wrong count.

**Fix.** Before the inputs are resolved, `CommandIngester.splitCombinedSource` computes their combined source, and gives each of its batches the source of the input
that has its baskets. It does so only if every such batch of the command's sites and dates is found, so an edited file meets the unchanged refusals.
Appended baskets get the combined source.

**Cost.** One more search of each input if that source is stored. Below [100 baskets](w67-small-source-of-directory.md), the command must name the same files as the replacement; an appended file by itself is still refused.

A first version of the test, with 60 receipts a table and date, did not show the bug: the two tables together reach 100 baskets, and their sum is recognized.

**Tests.** `IngestCommandTest.appendedFileOfAReplacementIsAccepted` and `separateTablesWithSmallDatesAreAcceptedAfterTheirReplacement`.
