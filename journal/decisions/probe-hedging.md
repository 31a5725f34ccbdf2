# Probing both copies of a distant site

## Problem

In the [real day](../measurements/waits.md), half of the sites had answered a query's probe after 0.06 s and 90% after 0.10 s, but the last after a median of 0.33 s. The slowest round trip is 0.12 s.

33 sites lose 1% of their packets and 146 lose 0.1%, each way. So 61% of the rounds lose a packet. TCP repeats it after 200 ms and a round trip, and the leader asked the other copy after
200 ms: 0.32 s either way. Multiplied sites have no loss, and never showed this.

## Options

| Option | Verdict |
|---|---|
| Repeat every probe after 80 ms | A slow link's reply never arrives by then, so it equals two probes, 80 ms late |
| Probe both copies of every site | Twice the probes, which cost the leader 55 µs each |
| Probe both copies of the sites that have recently lost a probe | A pause of the leader would mark all sites |
| Leases, so that a query needs no probe | Writes would wait for the coordinator |
| **Both copies at once for the most distant sixteenth, if their round trip exceeds 100 ms; for the others a repeat after 1.5 round trips, from 80 to 200 ms** | Built. It costs at most 6% more probes without losses. A backlog of replies still suspends repeats. |

The other copy's connection is also free of the refreshes, which one copy sends. Both share the site's uplink, though.

## Gain

The simulated network now models a lost packet as TCP's timeout. With 200 sites in the target's link classes, at three times the loss rates to stand for 600, and 200 queries for each of three seeds:

| Simulated ms | Before | After |
|---|---|---|
| Median | 322, 266, 323 | 134, 134, 136 |
| p90 | 335, 335, 335 | 179, 180, 263 |
| p99 | 451, 453, 451 | 450, 451, 450 |

The first column reproduces the real day's 0.33 s. The p99 rests on two queries of a run, and did not change; I did not trace it.

In the second real day, which had many other changes, the median time to the last probe was 0.20 to 0.23 s in most phases, against 0.33 s.
