# C670 to C673, O674, C675: waiting queries, stalled readers and downloads exhausted a coordinator's heap

**Found by** the independent test of limits, whose five scripts failed at 0.5.0 and pass now. The design is in [one memory account](../../decisions/memory-account.md).

| Id | How it showed, with a heap of 1 GiB | Cause | Fix | Test |
|---|---|---|---|---|
| C670 | The 39th query that waited for an absent site ended the coordinator | Each request retained the snapshot of its last approximate answer, uncharged | It is released once the tier has counted a later cut, and charged until then. What a query has prepared for a lagging answer is released too. | `WaitingQueryMemoryTest` |
| C671 | 35 clients that stopped reading ended it | The exact answer waited behind the blocked write, and the finished request kept its approximation | Pending answers are charged. The oldest are dropped, and computed again when their clients read. | `AnswerMemoryTest.stalledStreamsRetainOneSnapshotAndStillGetAnExactAnswer` |
| C672 | 40 concurrent first pages ended it | Each unpacked the counts of the whole plan | Only a `PackedSnapshot.Reader` gives the counts, and opening one waits for its reservation. Tree downloads had the same mistake. | `ResultStoreTest.concurrentFirstPagesWaitForTheMemoryOfTheirSnapshots` |
| C673 | 16 NDJSON downloads of names with 1,000 bytes ended it | 128 bytes were reserved for a row, and nothing enforced that | The reservation follows the names, and a block above it is streamed instead of encoded ahead. Compressed blocks have a limit too. | `ResultStoreTest.downloadOfLongNamesEncodesNoMoreAheadThanItReserves` |
| O674 | A large comparison always got `OVERLOADED` | The tier of its first scope counted against the second | A refused scope is repeated for 6 s after the other has ended, which outlasts the 5 s for which an unused tier is protected | `AnswerMemoryTest.comparisonRepeatsAScopeThatWasRefusedBesideTheOther` |
| C675 | Found by comparing the account with the live heap. A comparison of 4.2M itemsets in each scope lost its connection without a reply, probably to `OutOfMemoryError`; the log was not read. | A table above its budget was charged only that budget | The account gets the whole estimate, and one above its capacity is `RESULT_TOO_LARGE` | `AnswerMemoryTest.comparisonThatExceedsTheHeapIsTooLarge`, not run without the fix |

The tests of C671 to O674 failed without the fix. The first version of `WaitingQueryMemoryTest`, with one absent site, retained 12 of 12 snapshots without it; it permits 2.

## Wrong guesses

- The simulation first expected a new converged answer when a second site goes off. A site that has answered the query's probe stays current for it, so none is due. The test now lets one of two sites return.
- The first queue of pending answers could drop one answer of a comparison for the other, at every repeat. Answers of one request no longer displace each other.
- It also left an answer uncharged while its thread wrote a heartbeat, and that write can block.

## Cost

A real overload reaches a comparison up to 6 s later for each refused scope. A client that has stalled may get the exact answer of a later cut, or `TIMEOUT` if it reads only after its timeout.
A block of over 128 compressed bytes a row is compressed twice, the second time on one thread.
