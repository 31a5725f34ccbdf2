# O49: one client's large watches refuse other large requests

**Found by** the independent check of clients' requests under faults. It is open.

**How it shows.** With a heap of 400 MB, one client kept two watches that exclude 70,000 and 90,000 codes. Each query of another client that excluded 15,000 codes got `OVERLOADED`. Small requests still worked.

**Cause.** A request holds its share of `RequestMemory` until it ends, and a watch never ends. Only clients below a sixteenth of the limit may use the reserve.

**Why it is open.** Two fixes were examined by reading, and neither was built. Releasing the share after parsing would leave the watch's filter outside every budget, which is
[C4](bug-c4-request-memory.md). A cap for each client would halve the memory of analysts who share one token and address.

**Test.** `RequestMemoryTest.largeWatchesOfOneClientDoNotRefuseAnother` is expected to fail.
