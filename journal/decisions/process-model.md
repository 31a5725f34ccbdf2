# Processes, memory and startup

All figures are from a shared 32-core machine with a load average of 20 to 50, so times are noisy.

## Packing

An almost idle site process takes about 200 MB, so 1,200 of them do not fit on one machine. Site nodes in
one process share the event loops, the worker pools, the HTTP server and the node port. 6,000 sites in two
processes with four processors each started in 39 s, and held retail.dat with 79 and 86 threads in 2.0
and 0.8 GB.

Background workers call `nice(10)`, because HotSpot ignores thread priorities on Linux. Its gain has not
been measured by itself.

## Garbage collector of a site

The first guess was the serial collector: a site's heap holds few, large arrays, and a site has one core.
It was the worst in memory and in pauses, because it grows the old generation to the heap limit. One run
each of a load of 7.5M baskets and a cold query at 0.005%, with a 2 GiB heap and
`-XX:ActiveProcessorCount=1` (not pinned, so G1's concurrent threads could use other cores):

| Primary's collector | Peak RSS | RSS 8 s later | Longest pause | Pauses over 50 ms | All pauses |
|---|---|---|---|---|---|
| Serial | 2,381 MiB | 2,303 MiB | 229 ms | 16 | 4.3 s |
| G1 | 1,966 MiB | 1,966 MiB | 75 ms | 4 | 0.9 s |
| G1, `GCTimeRatio=4`, 10-30% free, 30 ms pause goal, periodic collection and trim | 1,308 MiB | 539 MiB | 58 ms | 1 | 2.1 s |

The generated options go further and also limit the young generation; see site-memory.md. Packed
processes and coordinators use G1's defaults.

## Startup

| Change | Before | After |
|---|---|---|
| Register only the named subcommand (`mine` on 2,000 baskets, median of 7) | 1.60 s | 1.45 s |
| Class archive, the same `mine` on two cores, two medians of 7 | 0.89, 0.96 s | 0.73, 0.78 s |
| Class archive, `cluster start --sites 2` on two cores | 15.7, 15.3 s | 10.1, 10.4 s |

JDK 25's ahead-of-time cache was no faster than a dynamic class archive (0.77 s against 0.80 s), and took
5.5 s to create against 2.0 s. It reported that it could not archive the module graph.

Registering only one subcommand broke `demo`, which looked up `cluster` among its siblings. Commands now
call each other through `Main.runCommand`.

## Crash-only processes

There is no shutdown path, so recovery is the only path and is always tested. An exception that escapes a
task halts the process: a reply that was applied halfway would give wrong counts, and a restart only
costs time. The price is that one fault stops all sites of a packed process.

A process is running if it holds the lock on its pid file. The id alone could name an unrelated process
after a reboot, and `cluster stop` would kill it.
