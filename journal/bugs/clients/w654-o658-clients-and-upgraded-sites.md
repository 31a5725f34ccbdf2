# W654 to O658: a dropped change, two wide expiries, a changed zone and a failover

**Found by** the independent test of clients, with a script for each that failed twice at 0.5.0.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| W654 | A Java watch never delivered a change, because its listener's own request had failed | The listener's `ApiException` was taken for the stream's, after the resume token had advanced | Any exception of the listener ends the watch, as documented | `BordermineClientTest.watchEndsWithATransientErrorOfItsListener` |
| L655 | `expirePartitions` with an empty list of sources expired all batches of its dates | An empty list adds nothing to a URL | Java and Python refuse it | `emptyListOfSourcesSendsNoExpiry`, `test_errors.py` |
| L656 | `expire --source export.csv-8f31e88c` removed every night that 0.4.0 had loaded from that path | The site read the source from the old batch id, but 0.4.0's check for several loads was gone | Such a source selects nothing, as the help and the changelog say | `LoadContractTest.sourceOfAnEarlierPathSelectsNoBatch` |
| W657 | After an upgrade from 0.4.0, a job with `--day-start` counted an hour's sales twice | Its times were now converted to the cluster's zone, the default of a site without a rule | A site with such batches defaults to times as written | `LoadContractTest.earlierBatchesKeepTimesAsWritten` |
| O658 | One coordinator's expired certificate failed every request | Only a revoked certificate let the clients try the next node | So does one outside its validity | `onlyAnUnknownAuthorityEndsTheFailover`; Python only by the finder's script |

For W657, refusing an input whose receipts have equal ids and items on the adjacent adopted date was considered. Tills that number from 1 each day have a few such receipts by chance, so it would need a threshold.

**Cost.** A source that 0.4.0 was given by name, and that ends in a hyphen and 8 hexadecimal digits, expires only by date.
