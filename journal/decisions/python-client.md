# A large result in pandas

**Problem.** The target is 700,000 itemsets in pandas in 2 s, and mlxtend needs a column of frozensets, so one Python
object per row is unavoidable.

Measured on 818,325 itemsets (7.5M generated baskets, 4 local sites, 0.005%, warm), on 32 shared cores at a load average
near 60. One run each unless stated.

| Step | Time |
|---|---|
| Server encodes Parquet, client downloads 5.3 MB | 0.47 s |
| pyarrow decodes it | 0.11 s |
| `map(frozenset, column.to_pylist())` | 4.46 s |
| Dictionary-encode first, so that sets share one string (and its cached hash) per item | 2.42 s |
| The same with the cycle collector paused (chosen) | 0.73 s |
| `run_query` and `fetch_itemsets` together, 4 runs | 1.55 to 1.75 s |

The collector cost more than building the sets: every frozenset is tracked, and allocation triggers repeated scans.
NDJSON was not tried, because it needs a dictionary and a list per row before the frozenset.

**Library behaviour that needed code.** httpx drops `Authorization` on a redirect to another origin, so the client
follows redirects itself. `Response.iter_lines` also splits at U+2028, which is valid inside a JSON string.

**Failover.** A silent coordinator is abandoned after a read timeout of 15 s that doubles each time. The Java client
instead sends a health check on a second connection and fails over in about 3 s; in Python that would need a thread.
