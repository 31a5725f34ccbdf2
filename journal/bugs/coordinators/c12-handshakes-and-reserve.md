# C12: a burst of handshakes never ended, and large results filled the reserve

**Found by** the benchmark of 6,000 multiplied sites, and by reading.

## Handshakes

**Cause.** Handshakes waited in one unbounded queue. Once that took longer than the silence timeout of 16 s, every peer had left before its turn, was still computed, and had queued again.

**Fix.** A `ClientHello` is refused while 256 tasks for each handshake thread wait, and the peer retries after its backoff. Tasks of closed connections are skipped. The limit counts tasks
and not connections, so peers that stall cannot hold it. It is at most half of the [connection limit](../security/s1-idle-connections.md), so that a burst does not evict the handshakes that it has just answered.
Consensus has its own queue.

8,000 connections from one process, repeated after 0.5 to 1 s, to a network with one handshake thread; one run each, on a loaded machine:

| Server | Without the limits | With them |
|---|---|---|
| Unchanged | All within 20 s | All within 20 s |
| A sleep of 3 ms added to each task, standing in for a starved coordinator | 24 after 90 s | All within 80 s |

The first row was my first attempt to reproduce it. The benchmark of 6,000 sites was not repeated.

**Cost.** With 16 cores and 1 GiB, 2,048 handshakes may wait, which holds both copies of 600 sites. On a smaller coordinator some of them connect a second time.

**Test.** `MutualTlsTest.refusesHandshakesBeyondTheQueueAndCompletesTheOthers`.

## The reserve of retained results

**Cause.** A client's share was checked when its query began. Sixty queries that waited together all passed, then filled the budget, and another client's query of one row was refused.

**Fix.** The share is checked again when an answer of over 4,096 new rows is stored, and for each comparison and search for substitutes. Rows that are being stored count at 9 bytes each. A result's own size is left
out of its check, or an idle coordinator would refuse its only client. A client thus exceeds its share by at most one answer.

**Cost.** Such a query gets `OVERLOADED` after its work instead of before.

**Test.** `OverloadTest.concurrentLargeResultsLeaveTheReserveToAnotherClient`.

The queries that timed out at 600 and 6,000 sites were not examined here.
