# C4: catalog downloads, page filters and waiting queries exhausted the leader's heap

**Found by** the independent test of 0.3.0; `/v1/counts` by reading.

| How it showed, with a heap of 1 GiB | Cause | Fix |
|---|---|---|
| 100 slow downloads of a catalog of 13 MB | `Context.json` buffers a reply, and sends it after the handler has returned, where no limit or stall check applies | `JsonReplies` streams it inside the handler, under the limit of 256. Searches too. |
| Pages of 50 rows, each with another list of 90,000 codes | The cache of page orders weighed its values, and the filter is in the key | The weight includes the key. Eviction runs before the put returns. |
| 250 queries with 135,000 codes each that wait for a site | A filter was charged only once its result was retained | `RequestMemory` |
| Not run: 1,000 itemsets at 600 sites are 600,000 counts, in a map each | The counts and the reply were outside any budget | 32 bytes are reserved for each count before the sites are asked, and the reply is streamed by itemset |

**`RequestMemory`.** Every analyst's request reserves from a sixteenth of the heap, under the rules of `ResourceLimit`: a wait of 2 s, the eviction of stalled clients, and a reserve for
clients that hold little. It reserves the buffer before it receives a body above 4 KiB, and the parsed form before it parses. That is estimated as 128 bytes for each comma and opening
bracket plus four times the text, because the tree's size follows the number of values and not their length. Up to 8 KiB need no reservation, so an ordinary query never waits.
One request is charged at most half of the budget; with the whole, it could never run beside a watch.

**Other places.** Watches, comparisons, substitutes, downloads, saves and site groups pass through the same reservation. A catalog upload runs alone, and is refused if its tree would take over half
of the heap: 32 MiB of tiny items would take about 800 MB. Saved results are [C3](c3-saved-result-listing.md). The status, the membership and the list of groups are still buffered; their size
follows the number of sites, not the request.

**A wrong guess.** The test of ordinary load first ran 120 queries with 1,000 codes each and was refused. That was the older limit on the filters of retained results, which one client
reaches there with a heap of 512 MiB. It runs 80.

**Cost.** With a heap of 1 GiB, three requests with 135,000 codes run at a time. A count request without `sites` reads the engine's status once.

**Tests.** `RequestMemoryTest`.
