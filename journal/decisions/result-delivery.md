# Delivering and retaining results

## Problem

The wait that matters ends at the last byte of the whole result. At 0.005% on `generate --baskets 7500000 --seed 1` that
is 818,325 itemsets and 42.2 MB of NDJSON. A burst of 40 analysts is 1.69 GB: 1.35 s on a 10 Gbit/s link, or about 0.5 s
of kernel time on loopback. Encoding has to cost less than that.

All figures come from a 32-core machine that other jobs kept at a load average of 30 to 85. Two runs of the same code
differed twofold in wall time, so CPU time is the better guide. Unless stated, the API served a fixed table without the
engine, with 8 processors visible to the JVM, and the clients were `curl -o /dev/null` on loopback. Ranges omit the first,
unwarmed run, which took up to 0.5 s for one download.

## Encoding

| One thread, 818,325 rows | Time |
|---|---|
| A record for each row, through Jackson databind | 250-460 ms |
| Items escaped once, and copied with two 8-byte stores (`RowEncoder`) | 57-66 ms |

## Sharing and compression

The first two rows alternated twice, with five bursts each time.

| Design | One download | Slowest of 40 at once | Server CPU for 40, user + system |
|---|---|---|---|
| Each client encodes | 85-153 ms | 798-1,272 ms | 3.3-4.1 s + 0.7 s |
| Shared blocks of 4,096 rows, encoded 8 ahead | 72-185 ms | 353-582 ms | 0.6-1.3 s + 0.5 s |
| The same, at a lower load | 40-65 ms | 109-144 ms | 0.6-1.6 s + 0.6 s |
| With Zstandard level 1 for each block (6.9 MB), at that load | 40-78 ms | 97-114 ms | 0.5-0.9 s + 0.2 s |

Sharing cuts user time about fourfold. Encoding ahead was not measured apart from it. Blocks live only while someone is
downloading: keeping them for the 60 s of retention would triple a result's memory to save 60 ms of CPU.

Compression gains nothing on loopback, and these clients did not decompress. It is there for real links, where it sends
a sixth of the bytes. It is opt-in, and the Java client requests it over TLS.
We did not offer gzip, because many HTTP libraries request it by default, and we
expect inflating to take them longer than the transfer on a fast link (not measured).

On a real cluster (two sites, the same data, load 65) one download took 73-302 ms and the slowest of 40 took 232-342 ms.
CSV took 0.2-0.4 s. Parquet (5.3 MB) took 0.4-0.8 s, and 1.5 s the first time.

## Retention

A result must outlive its last use by 60 s. One table of this size takes 21 MB, and an approximate one 34 MB. With
continuous ingestion nearly every query has its own table, so one such query a second retains 3.3 GB. Refusing at a memory
budget keeps the promise, but a refusal is an infinite wait. So unused tables spill to disk above half the budget, and a
query is refused only when that fails. A filtered result stores its filter, not its rows, and shares the table.

## Disconnects

Jetty does not read from an HTTP/1.1 connection while a handler runs, so a silent query would not see its client leave.
Blank lines as probes would break strict NDJSON readers. The handler instead makes a non-blocking read every 200 ms. The
cost: a client that half-closes or pipelines behind a slow POST counts as disconnected. Checked on a real cluster: a
stream stayed open until its 45 s timeout, and a download that stopped reading was closed within 40 s.

## Formats

- Parquet uses parquet-java through parquet-floor, which replaces the Hadoop classes. A test reads it back with Hardwood.
  At log level DEBUG, parquet-java logs every value: our first measurement wrote 2.7 GB of log and timed out.
- In CSV an item list is a JSON array. The usual apostrophe prefix changes the data, and no separator is safe for opaque
  items. A cell that starts with `[` is neither a formula nor a number, so `04011` keeps its zero.

## Resuming a watch

After a failover the new leader has no earlier result, and replicating each watcher's set would put megabytes into the
Raft log. The resume token is therefore a hash of the set itself. Any coordinator can confirm that nothing changed, the
same coordinator can send the difference for 60 s, and otherwise the client gets a snapshot.
