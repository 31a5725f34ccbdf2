# L37: writes that only an aggregator had heard of were lost unnoticed

**Found by** the developer who checked the proof of [L12](w1-lost-history.md).

**How it showed.** In the simulation, a site acknowledged two batches while the coordinator was down. Both copies rebooted with old disks, and resumed without them.

**Cause.** The aggregator had kept the highest committed position, but relayed only the latest heartbeats.

**Fix.** Each of its heartbeats also has that position for every site that does not serve behind it. A coordinator treats it like a peer's report, so the copies stop until `restore-site`.

**Cost.** About 50 bytes a heartbeat for each such site, also after it has moved to another aggregator.

**Test.** `LostHistoryTest.writesThatOnlyAnAggregatorHasHeardOfStopTheSite`.
