# W35: an edited file beside an unchanged one counted twice

**Found** by the independent test of loading, in the changes for 0.4.0. After `ingest DIR`, one line of `b` was edited, and `ingest a b` gave 800 baskets for 500. 0.3.0 refused it.

**Cause.** Files of one command are additional to each other, which was implemented by exempting their *sources* from the last check. Since
[W5](w5-additional-repeats.md), `a` can match a part of a source, and so exempted the batches of `b`.

**Fix.** Only the batches that some input has matched are exempt, and the check runs after all inputs are resolved. The order of the files no longer matters: a new file
before the loaded ones had been refused. Batches with ids stay exempt by source, because a growing export matches none of them by hash.

**The same assumption elsewhere.** `ingest long short`, where `short` is a prefix of `long`, counted the prefix twice: no batch of `long` fits into `short`.
Sorting the inputs by size would fix only the first run. It fails if `long` is already stored, and a rerun finds `short` to be a shortened version of its own source.
`InputOverlap` now compares the inputs directly, and leaves a prefix of at least 100 baskets to the longer input.

**What remains.** Files of one command that overlap in another way, such as an edited copy beside its new original, have no hash in common. Naming them together states that both count.

**Cost.** One hash comparison for each pair of inputs without ids.

**Tests.** `IngestCommandTest.editedFileBesideAnUnchangedFileOfItsSourceIsRefused` and `fileThatIsAPrefixOfAnotherCountsOnce`.
