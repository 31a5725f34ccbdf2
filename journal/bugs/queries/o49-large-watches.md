# O49: one client's large watches refuse other large requests

**Found by** the independent check of clients' requests under faults.

**How it shows.** With a heap of 400 MB, one client kept two watches that exclude 70,000 and 90,000 codes. Each query of another client that excluded 15,000 codes got `OVERLOADED`. Small requests still worked.

**Cause.** A request holds its share of `RequestMemory` until it ends, and a watch never ends. Only clients below a sixteenth of the limit may use the reserve.

**Fix.** A watch drops the tree of its body, and keeps a reservation for its filter alone: about 60 bytes a code instead of 160. A class histogram of the coordinator confirmed that the tree is gone.
The watches of one client may hold half of the limit; a further one gets `OVERLOADED`. Either change alone was rejected: the first only raises the number of watches that exclude others, and the second
would halve what analysts who share a token can watch.

**A wrong guess.** With both, the other client was still refused, now by the limit on the filters of retained results. Each answer of a watch is a temporary result, which charged the filter again for 500 ms.
Only its lease now has the filter. Comparisons and substitutes had the same double charge.

**Cost.** The watches of several clients together can still fill the limit.

**Tests.** `RequestMemoryTest.largeWatchesOfOneClientDoNotRefuseAnother` and `watchesOfOneClientHoldAtMostHalfOfTheMemory`.
