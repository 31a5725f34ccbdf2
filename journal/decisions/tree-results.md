# Results as trees

## Problem

In the multiplied day, results took 0.78 of the leader's 4 cores. A whole result was sorted, gathered, packed, unpacked, printed and compressed,
at about 400 ns and 10.9 bytes a row. The limit for 3.3M rows is 0.14 s to encode 11.9 MB, and 0.2 s to send them.

## Method

`DeliveryServer` served three plans of the day's chain (39,000, 1.5M and 9.1M itemsets, from a sample of 32M baskets) with a new snapshot for
each query, over TLS on loopback, with a heap of 4.5 GB. A throwaway variant of `ReplayingEngine` loaded those plans. Server and client shared three cores of
a machine with a load average of 25 to 100, so CPU time is the better guide. "Old" is 6566578f. Unless stated, the builds alternated three times,
and each figure is the range of the three medians. CPU time covers the query and its download, without the JIT and the replaying engine.

## Design

The plan is already a prefix tree with parents first. A bitmap of the listed indexes and its prefix sums give each parent's row, so batches are independent,
and are encoded in parallel. The client's stable sort by count restores the order of NDJSON exactly, ties included.

| Rows | Format | First byte, ms | Last byte, ms | Bytes a row | Server CPU, ms |
|---|---|---|---|---|---|
| 17,000 | Old NDJSON | 4-5 | 7 | 9.3 | 19 |
| | Tree | 4 | 4 | 4.7 | 12-14 |
| 714,000 | Old NDJSON | 51-174 | 171-350 | 10.4 | 338-604 |
| | Tree | 6-11 | 35-97 | 3.7 | 70-207 |
| 3.3M | Old NDJSON | 246-306 | 660-796 | 10.9 | 1,293-1,513 |
| | Tree | 12-20 | 129-140 | 3.4 | 268-295 |

A reader that was limited to 60 MB/s had the last byte of the 3.3M rows after 245-265 ms, against 1,123-1,403. In one profile of the multiplied day
after the first commit, the result and HTTP threads took 0.26 cores, against 0.78 in an earlier run with other phases. A later profile, with
all changes below but the last rule for bases, had 0.33. Two fifths of its result threads' time compressed the bounds of converged answers.

| Question | Options | Choice |
|---|---|---|
| An approximate row whose ancestor is not listed | Listing the ancestor changes the result, and its own bounds may be masked ones. Null counts would break readers that check each interval. | The column `listed`, and the interval from 0 to `unlistedUpperBound`, which the answer has disclosed |
| The dictionary | The plan's names include rare items, which an analyst must not learn of. | Only the rows' items |
| Three columns of bounds | Each takes 3 bytes a row. Differences would take one, but are not the documented columns. | Equal columns of a batch refer to one buffer. **A widened result misses the target of 5 bytes**: with two distinct columns, the three sizes took 7.8, 6.4 and 5.9, and a third column adds about 3. pyarrow and polars read those streams in a manual check; only the Java client reads one in a test. |
| A saved or small result, which has no plan | A trie of the sorted items would reorder ties. | `TableTree` keeps the stored order, and takes the earliest subset as the parent |
| Sharing between thresholds | Bands by count would let a lower threshold reuse a higher one's batches, but scatter the plan order that makes `parent` cost 0.5 bytes. Not built. | Equal listings share for 10 s |
| A slow client | A window of batches would keep a snapshot of 72 MB reachable. | All batches are encoded at once, and charged to the request |

Compression, in one thread, for 17,000 and 3.3M rows:

| Column | Bytes a row | ns a row, for 3.3M | Used |
|---|---|---|---|
| `count`, 64 bits, level 1 | 3.35; 2.67 | 30 | |
| The same with the smallest hash table | 3.03; 2.52 | 28 | Yes. Without it, 17,000 rows took 5.1 bytes each. |
| `count`, 32 bits | 3.37; 2.98 | 5 | No. It would save a third of the encoding, but costs bytes, and the type would depend on the window. |
| `item`, 32 bits | 0.67; 0.39 | 8 | Above 32,767 items |
| `item`, 16 bits | 0.52; 0.28 | 4.5 | Yes |

## Until the rows are usable

Wall time in ms. The command line alternated three times, and includes 0.9 s for its start and query. The clients ran old and then new, three times each.

| Interface | 17,000 rows | 714,000 | 3.3M |
|---|---|---|---|
| Java `readResult`, old | 26-62 | 643-767 | 2,349-2,891 |
| New | 27-33 | 218-266 | 981-1,036 |
| Python `fetch_itemsets`, old | 46-492 | 1,025-1,155 | 5,412-5,942 |
| New | 27-65 | 706-912 | 3,528-4,443 |
| Python `to_arrow` | 17-24 | 186-248 | 1,043-1,090 |
| `query -o FILE.csv`, old | 856-1,009 | 2,092-2,298 | 4,205-5,300 |
| New, with a tree | 1,105-1,442 | 1,866-2,149 | 3,748-4,018 |
| New, formatted by the server | 970-1,026 | 2,250-3,044 | 4,308-5,877 |
| The request for the console's first page, old | 5-10 | 68-84 | 287-372 |
| New | 3-4 | 4-5 | 14-22 |
| The request for its export, old | 19-30 | 223-235 | 1,204-1,309 |
| New | 18-24 | 258-312 | 1,114-1,355 |

A new JVM is slow at expanding a tree, so the command line uses one only from 500,000 rows. The console's page is by `rank`, which read the whole table; it now reads up to
the end of the page's last tie. Its export is still formatted by the server. Frames remain slow, because of their frozensets.

## What else the leader does for a result

| Change | Outcome |
|---|---|
| Packing only the listed itemsets, in byte planes instead of varints | An unread result of 714,000 rows takes 15-20 ms instead of 24-34. For 3.3M rows it is 70-95 against 73-103, which is within the noise; I had expected a third. |
| A snapshot is packed even if no base fits | With a heap of 3 GB, the deepest results were stored at once, at 600-690 ms each. That still happens when the plans exceed their budget. My first rule let bases take two thirds of it, and after a load test the deep plan no longer fitted; they now get a quarter. That last change was not measured. |
| Sorted blocks hold plan indexes, and the items are found while NDJSON is sent | The first byte of 3.3M rows comes after 121-179 ms instead of 246-306. **The last comes no sooner**: 791-1,009 against 660-796 on loopback, and 817-867 before against 843-955 after this commit alone. Two threads for printing and compression are the limit. It stays for slow links, and because a row is stored in about half the bytes. |
| One bitmap for packing and the tree | My first loop shifted single bits into a word, and took 32 ms for 9M itemsets, where the vectorized count that it replaced took 4. It delayed each deep answer by 60 ms for a few commits. Unrolling it took 8 to 50 ms, as the JIT chose. A byte for each itemset and a multiplication take 4 to 12. |
| Bounds for zones of 2,048 itemsets, to skip them for a first page | 3 to 6 ms, like the plain pass. Removed. |

## Encoding before sites may lag

[Packed trees](packed-trees.md) have replaced this.

In a full day, 110 deep queries ended at 2.0 to 2.8 s: the 1.8 s until a site may lag, and 0.2 to 0.4 s of download. The [early snapshot](early-snapshot.md) now also starts
the tree of an exact listing, at most twice for a query, and only for a client that has downloaded a tree lately and has no queued task. Converged answers are not prepared.

| Last byte after the answer, with 150 ms of notice, in ms | Not prepared | Prepared |
|---|---|---|
| 714,000 rows | 40-59 | 9-10 |
| 3.3M rows | 149-161 | 28-37 |

That is the replaying engine. The gain in a day is not measured; there a late site can arrive, which wastes the encoding. My first version gained nothing and encoded twice, because a full
Caffeine cache rejects a new entry that is less frequent than its victim. The writer now evicts its oldest trees first.

A download at a frozen leader retried for 4.7 s. After `RESULT_EXPIRED`, the Java client sent the repeated query to that leader again, which costs its heartbeat timeout of 1.5 s. It now starts at the node that
replied. A test counts the requests; the time is not measured. Noticing the freeze, and the peer's check of 1 s that the owner is silent, remain.

## Many analysts

`DeliveryLoad` with 200 analysts, or about 50 queries a second. This CPU time includes the replaying engine.

| | Server CPU a query, ms | p99 of the last byte, s |
|---|---|---|
| Old | 35-41 | 3.5-17.5, with refusals |
| Tree | 14-19 | 0.2-0.4 |
| Tree, with a new connection for each request (two runs) | 18-20 | 1.5-2.8 |

**250 queries a second were not reached.** With 1,000 analysts the three cores, which also ran the clients, saturated at 150 a second and 15 ms each. At that cost, 250 need 3.7 cores
without the engine. Of the samples, encoding trees took 26%, packing 12% and the answers' lines 9%; without keep-alive, TLS handshakes took 28%. The next steps are to serve downloads from
the followers, and 32-bit counts on request.
