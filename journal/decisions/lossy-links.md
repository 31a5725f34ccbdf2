# Filling a slow link with packet loss

## Problem

In the [second real day](../measurements/waits.md#the-second-run), the last site of each cold build uploaded at 0.6 to 1.0 of its 2 Mbit/s. Its link has a round trip of 120 ms, loses 1% of
its packets, and had an MTU of 60,000. The guess was that each loss cost a retransmission timeout, because `BulkWindow` shrank to two chunks.

The traces refuted that. Losses are random, but 31 of the 33 slow sites sent their step at 0.005% at 0.93 to 1.05 Mbit/s, and none was slower. A lone reply of up to two chunks took a median of 0.19 s, and
one of just over two took 0.35 s. So the third chunk left only after 0.26 s, the round trip of *both* others.

## Causes

| Id | Cause | Change |
|---|---|---|
| O350 | A full frame had 16,384 bytes, to fill one TLS record. But the JDK's TLS 1.3 puts only 16,367 into a record. The last 17 bytes travelled with the next chunk, so chunks were acknowledged in pairs: 32 KB in 0.26 s. | Frames of 16,367 bytes |
| O351 | The estimate is the bytes in flight, times the target, over the round trip. For two chunks that is 32 KB × 250 / 190 ms = 43 KB, which rounds down to two chunks again. One late acknowledgement or one burst led there for good. | A minimum of three chunks. Up to a round trip of 200 ms, a larger window that leaves the link idle always grows. |
| O352 | A cancellation ended a site's computation, but not the sending of its reply. Two slow sites uploaded unused samples of 7 MB before their deep step, which took 91 and 120 s against 46 to 82 s at the others. | `Connection.cancelBulk` removes a request's replies from the queue, also in the middle of one |

Replies that the leader did not use, or got twice, were 8% of the slow sites' bytes in the builds and 10% in the day, by the sites' events. That is an upper limit for the gain of O352, because a cancellation
follows only the first reply. A site presumes a reply delivered after its time at 1 Mbit/s, so a queued one was computed again at each repeat: one forecast five times. That computation remains.

## Method

`LossyLinkBenchmark` has eight sites with TLS and the kernel's TCP. `run-on-lossy-link` relays their packets through a TUN device, because this kernel has no netem.

```sh
benchmarks/hosts/run-on-lossy-link --mtu 60000 --megabits 1000 \
  java -cp benchmarks/target/classes:cli/target/bordermine.jar io.bordermine.benchmarks.transport.LossyLinkBenchmark EMPTY_DIRECTORY 2
```

That is the real day's link, whose rate was limited inside the site. Without options and the last argument, the rate is limited in the network and the MTU is 1,500. A commit has refreshes of 5, 30 and 60 KB on average, every 2 s.
The congestion control was BBR, the machine's default. Selecting CUBIC was not permitted there, so **no figure holds for CUBIC**, which the usual formula limits to 1.2 Mbit/s at an MTU of 1,500.

## Results

Each cell has the lowest and highest mean of three runs, in ms. The variants ran side by side, on a machine with a load above its cores.

| MTU 60,000 | Limit without loss | Before | O350 alone | O351 alone | Both |
|---|---|---|---|---|---|
| Upload of 1.8 MB | 7,260 | 14,167 to 14,329 | 11,240 to 11,632 | 9,730 to 9,974 | **7,894 to 8,041** |
| Download of 0.5 MB | 2,060 | 2,939 to 3,300 | 3,108 to 3,537 | 2,809 to 3,014 | 2,437 to 2,694 |
| Deep refresh | 370 | 624 to 650 | 524 to 531 | 471 to 479 | **400 to 414** |
| Its p99 | | 1,087 to 1,139 | 972 to 1,012 | 761 to 826 | 667 to 724 |
| Refresh at 0.005% | 180 | 249 to 253 | 220 to 221 | 182 to 185 | 183 to 187 |
| Refresh at 0.05% | 80 | 83 to 86 | 86 to 88 | 83 to 86 | 83 to 87 |
| Probe among the commits | 120 | 145 to 149 | 145 to 149 | 148 to 149 | 146 to 148 |
| Probe during the upload | 120 | 174 to 176 | 165 to 172 | 199 to 202 | **187 to 230** |

| MTU 1,500 | Before | Both |
|---|---|---|
| Upload | 15,827 to 16,301 | 9,141 to 9,267 |
| Download | 4,116 to 4,240 | 2,534 to 2,796 |
| Deep refresh | 748 to 822 | 491 to 512 |
| Refresh at 0.005% | 299 to 331 | 221 to 231 |
| Refresh at 0.05%; probe among the commits | 95 to 103; 156 to 165 | 95 to 98; 158 to 161 |
| Probe during the upload | 182 to 186 | 207 to 217 |

The first column reproduces the real day's 15 s. At 10 Mbit/s the download fell from 759-953 to 581-588 ms. Uploads and refreshes there, and everything at 50 Mbit/s, moved by 10% or less,
apart from a download that varied between 282 and 484 ms.

**The price:** while a long transfer fills the link, a probe waits 10 to 55 ms longer, for a transfer that is 44% shorter. A half-idle link had no queue. On a link of 1 Mbit/s, the third chunk
adds 131 ms (computed). O352 has tests, and no timing of its own.

## Options and wrong guesses

| Option | Outcome |
|---|---|
| The highest of the last 16 estimates, so that a retransmission shrinks nothing | One run: deep refreshes took 390 instead of 404 ms, but probes during the upload 286 instead of 245. Dropped. |
| A minimum of four chunks | One run without TLS: uploads 1 to 2% faster than with three, and probes during them about 20 ms later |
| A queueing target of 3/4 of the round trip | On paper, links of 2.1 to 3.4 Mbit/s would then stay at three chunks |
| Chunks of 4 KB on slow links | Not built. A probe would wait less, but at a large MTU each reply has four times the packets to lose. |

- **A benchmark without TLS showed almost no problem:** 7.8 s for the old code. I had removed TLS because 24 sites on one thread were bound by the cipher. That difference led to O350; a model of the link would not have.
- The [earlier benchmark](transport.md#measurements) sent one message on a new connection. Its least round trip then included a chunk's 65 ms, so its window stayed larger.

## What remains of R5, R6 and R11's count-ahead

No cluster has measured these changes. The estimates take the real day's stages, and 1.8 Mbit/s for the slowest link.

| Target | Last measured | Estimate now | Limit with today's bytes | Next step |
|---|---|---|---|---|
| R5, 4 s | 6.6 s at 16 sites, in 0.4.0 | None | Not computed | Measure it |
| R6, 12 s | 24 s for the main step, 42 s in all | 17 s for that step | 9.5 s of link, after 3 s of samples | Upload during the scan, which with its wait took the slow sites 1 to 7 s. Repairs took 15 s. |
| R11, 90 s | 163 s for the deep rung | About 110 s for it, after about 35 s for 0.005% | 52 s of link for both rungs, and 20 s of samples | A doubled quota at slow sites. Excesses are a third to a half of a deep vector. |

Neither the doubled quota nor [shared counts between tiers](join-codec.md#what-else-could-shorten-a-slow-links-refresh) was built. The first changes every bound, and the second saves at most 0.2 s of a commit.
