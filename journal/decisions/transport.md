# The node transport

## Problem

A plan of several megabytes and a probe of 50 bytes share one connection to a site. At 2 Mbit/s the
plan takes 12 s, and every warm query that needs the site would wait behind it. A coordinator also
sends one array to 600 sites, and holds up to 12,000 connections.

## Options

| Option | Result |
|---|---|
| gRPC streams | Not built. The protocol needs only byte messages, and the simulation needs an interface that small. HTTP/2 interleaves streams, but cannot reorder bytes that TCP has already accepted. |
| A second TCP connection for bulk | Not built. It doubles the connections, and both still share the router's queue. |
| One ordered stream | Measured below as `send`. |
| A fixed window | Rejected by arithmetic: 50 Mbit/s at 30 ms needs 188 KB in flight, which is 750 ms at 2 Mbit/s. |
| Lanes of 16 KiB frames with a delay-based window | Chosen: `sendBulk`. |

The window is the delivery rate times the minimum round trip plus a queueing target. The target is one
more round trip, between 50 and 200 ms. A frame is copied only when the channel is writable, so a
broadcast holds one array and a few frames for each connection.

## Measurements

`TransportBenchmark`: both ends in one JVM with four network threads, on a 32-core machine with a load
average near 35 from other work. One run of each link. Links are emulated, without loss.

| Link | Limit for 3 MB | `send` | Slowest small message | `sendBulk` | Slowest small message |
|---|---|---|---|---|---|
| 2 Mbit/s, 120 ms | 12,060 ms | 12,076 ms | 12,074 ms | 12,076 ms | 332 ms |
| 10 Mbit/s, 60 ms | 2,430 ms | 2,440 ms | 2,440 ms | 2,488 ms | 121 ms |
| 50 Mbit/s, 30 ms | 495 ms | 514 ms | 508 ms | 556 ms | 84 ms |

The window costs about one round trip on a new connection while it grows.

| Step, with the CPU time of both ends | Plain | TLS |
|---|---|---|
| 3 MB to 600 connections, three runs | 1.59, 0.86, 1.24 s (7.5, 3.6, 4.0 s CPU) | 3.07, 2.43, 2.36 s (15.0, 7.4, 5.8 s CPU) |
| 50 bytes to 9,000 connections, three runs | 139-151 ms (0.3-0.4 s CPU) | 110-120 ms (0.5-0.7 s CPU) |
| Open 8,400 connections | 1.0 s (3.5 s CPU) | 10.9 s (50 s CPU) |
| Bytes sent for a 50-byte message | 53 | 91 |

The broadcast of 1.8 GB ran with direct memory limited to 256 MiB. A real coordinator also held the
12,000 connections of 6,000 sites and gave an exact answer.

## Wrong guesses and details

- The queueing target was first capped at 150 ms. On a link with a round trip of 200 ms the window then
  grew by only 1.75 times in each round trip, and `BulkWindowTest` showed 1.24 s of unused link time.
- Silence is counted in timer ticks instead of elapsed time. Otherwise a process that resumes after a
  pause would close every connection before reading the data that waits in it.
- A connection to a dead local port in the ephemeral range can connect to itself. The handshake
  therefore requires that exactly one side requests a service.

## Link emulation

`sites[].link` delays bytes inside the transport, because packed sites share a process and an address,
which `tc` cannot tell apart. It omits loss and TCP's slow start, so it is optimistic after idle
periods. [Lossy links](lossy-links.md) were measured with real TCP. The window never forgets its minimum round trip, so
after a route becomes much longer, bulk transfers are slow until the connection is reopened.

## The cost of a message and of a byte

The network threads took 0.6 of the leader's cores in the real day and 0.7 to 0.9 with multiplied sites, where a loopback write includes the receiver's TCP stack. The leader sends about 6,000 probes a second, and
moves 250 MB/s, of which half is the cleaner's vectors. System calls are 40% of the time, the JDK's TLS 20%, and copies and Netty the rest. The limit, estimated from the calls and the cipher alone, is 0.2 to 0.3 cores.

One process had both ends of 602 TLS connections. The figures are the accepting side's thread CPU time, from the last two of three rounds in each of two alternating runs.

| | A probe and its reply, µs | A bulk byte, ns |
|---|---|---|
| 0.4.0's transport | 41.8, 44.3, 44.4, 42.8 | 1.49, 1.52, 1.54, 1.56 |
| Frames on the heap, Netty's own thread class, no leak detection, delayed acknowledgements | 35.9, 37.8, 37.7, 38.1 | 1.25, 1.16, 1.29, 1.23 |
| The same with the pooled allocator | 38.8, 38.9, 41.4, 41.1 | 1.24, 1.19, 1.31, 1.31 |

Delaying acknowledgements by 5 ms lowered their share of a multiplied day from 0.07 to 0.05 cores, less than I had expected: a link of 50 Mbit/s delivers only two chunks in that time.

| Not built | Estimate |
|---|---|
| Polling the sockets at most once a millisecond | Waking up is only 0.05 cores |
| Probing near sites as late as the distant ones allow, so that more queries share a probe | 0.1 cores, but a lost packet on a near link would be repeated 30 to 75 ms later |
| BoringSSL | 0.08 cores, for a native library and a second implementation of the certificate checks |
| Not sending a merged vector back to the follower that computed it | 8% of the bytes |
