# Test reliability

## The byte counter and the capture

`LocalityTest` requires that a site's `cross_site_sent_bytes_total` equals the bytes that a proxy captured. It failed in
CI and on two cores, and passed in other runs. The outcome depended on which JVM started first.

Restarting the coordinator reproduces it: the counter was 1,527 and the capture 1,159. The proxy accepted the site's
connection, failed to connect to the coordinator, and closed the socket without reading the handshake that the site had
written. Reading the transport showed two more ways to differ, neither observed by itself: `onClose`, in which the uplink
reads a connection's final count, could run before the close frame was written, and writes to a closed socket were counted.

| Option | Verdict |
|---|---|
| Start the coordinator first | Hides the cause; any later reconnection brings it back |
| Allow a tolerance, or compare increases | Less strict: bytes that the capture lacks are not searched for items |
| The proxy half-closes and reads until the initiator closes | Chosen. The comparison stays exact, and the search covers more bytes |

## Searching for other races

The whole Java suite ran on four cores with `-XX:ActiveProcessorCount=16`, so four clusters shared the cores of one. It
passed in 27 minutes. Repeating the tests with real sockets and processes produced no failure either.

Guesses that the runs did not confirm:

- `ReplayTest` expects no window scan in its second replay, although standby copies count new plans in the background. In
  seven consecutive replays, those scans all ended within the first.
- Several tests expect complete counts from a query with the default `allowLag`, which may hold back a site that stalls for
  1.8 s. No such test failed, even at that oversubscription.

## A machine three times slower

Two classes failed there. One was a [bug of the coordinator](tier-memory-limits.md#encoding-a-checkpoint). The other, `ConsoleTest`, ran twelve files of browser tests as one child process, which has a timeout of
ten minutes, and ended after 631 s. On two busy cores those files take about as long, and all pass. Each file is now its own test with that timeout, in three classes. The longest took 117 s on those cores.

The output named the times of 41 classes, but not of their tests. The shares below come from runs on busy cores.

| Class | Seconds there | Longest test | Timeout |
|---|---|---|---|
| `DisclosureTest` | 478 | 17%, so about 82 s | 180 s |
| `OutdatedBundleTest` | 487 | 19%, so under 93 s | 240 s |
| `RaftDamageTest`, `ReplicatedStoreTest`, `AbandonedHistoryTest` | 319, 253 and 198 | Not measured; 11, 11 and 5 tests, which mostly wait for fixed election windows | 180 s |

No timeout was raised. Two assertions still compare real times, and passed there. `PagingTest` compares the least of five runs of two requests with each other.
`OutdatedBundleTest` allows 2 s for a warm query, because its bug was a wait of 5 s.
