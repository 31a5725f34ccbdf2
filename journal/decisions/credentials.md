# Credentials

## Problem

Tokens and certificates must be added, replaced and revoked without downtime on 1,200 site nodes. Those
are behind NAT, and must accept writes while they are cut off from the coordinators.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| A file of token hashes on each host | Every new or revoked token needs a copy to every host. |
| Token hashes in the coordinators' replicated state | It adds irreplaceable state, sites need a cache, and certificates need a second mechanism. |
| Short-lived credentials | The signing key must be online, and a site that is cut off soon refuses its own tills. |
| Signed tokens, and one signed revocation list that nodes forward | A site that is cut off accepts a revoked token until it reconnects. |

Tokens and certificates share one X.509 revocation list. Entries are never removed, so its length is its
version, which peers compare in the handshake. Restoring an old backup of the authority therefore needs
the current `revoked.pem` from any node.

- A resumed TLS session skips the certificate checks and keeps the old certificate. Each change of
  credentials creates a new TLS context, and open connections check the list on every tick.
- Key and certificate are one file, so that a reload never sees half a replacement.
- The `monitoring` role exists because Prometheus sends its token to every site. With an analyst token
  there, one store's machine could query the whole chain.
- Expiry is optional, because a till's token must not end during an outage. A token with expiry has a sixth
  field, so an earlier release refuses it instead of ignoring the expiry.
- A token lists its sites instead of naming a site group, which a site that is cut off cannot resolve.
  The list is limited to 16 KiB, half of a request's headers.

## What TLS costs

`replay --duration 15 --analysts 10 --think-time 0.3 --lowest-support 0.05%` on loopback: 16 sites and 1M
baskets in two processes, two processors for each JVM, no count-ahead. Three alternating runs on a
shared 32-core machine with a load average of 20 to 45. Every answer passed the check.

| | Plain | TLS |
|---|---|---|
| Warm exact answer, median (ms) | 23, 23, 23 | 24, 21, 22 |
| The same, 90th percentile of about 375 (ms) | 37, 38, 43 | 36, 37, 37 |
| Cold 0.05% (s) | 3.06, 2.34, 2.51 | 2.42, 2.66, 2.50 |
| Load of 1M baskets (s) | 4.5, 3.9, 4.9 | 4.9, 4.0, 4.1 |
| Site CPU during the load (s) | 22.3, 23.7, 23.9 | 27.9, 27.6, 25.6 |
| Site CPU in the steady phase (s) | 18.2, 19.9, 19.4 | 23.6, 23.2, 22.1 |
| Cross-site bytes in the steady phase (KB) | 578, 576, 577 | 893, 899, 901 |

Latency does not change measurably. Site CPU rises by 16 to 20% in these short runs, which include
compiling the cryptographic code. The surprise was the 56% more bytes: each TLS record adds 38 bytes,
and at 25 queries a second most messages are tiny probe replies. For a reply of 5 KB it is under 1%.
A full handshake takes about 6 ms of CPU for both ends together (see transport.md).

`system-tests/test-deployment --duration 30 --analysts 10` deployed the archive on seven network
namespaces with three coordinators. The ordinary, sale and growth workloads passed with 181, 122 and 123
exact answers checked. So did an ordinary run (179) in which a coordinator was killed and a process
with eight site copies was killed and lost its disk.
