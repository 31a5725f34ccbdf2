# O960: the pages of 0.5.0 disagreed in 14 places

**Found by** the independent list of promises. I compared each with the code and today's pages.

| Subject | Outcome |
|---|---|
| Counts can amount to a basket; two tags that differ by one | A limit with a proof. The promise of locality now links it. |
| What leaves a site | The promise now names tags, amounts and basket sizes. The API's page already says who can confirm a guess with hashes. |
| Exact answers beside a silent site; slow sites; voids; two readings | Already consistent after the fixes of 0.6.0. C6 and C47 are known issues. |
| Cuts and durability have exceptions | The promises now say that they hold within the fault model and the limits |
| "No other site can delay" a scope | The page names the exception, uncertain sites. The product still has it: see [the proofs](../../decisions/weakened-promises.md). |
| First answers "at once" | The guarantees name both exceptions |
| Excel's item lists | The API's page described only `csv` |
| "No query fails" in an upgrade | It holds for the clients, which repeat; the page says so |
| OpenAPI | It has `expectedSites`, and `catalogVersion` with item groups. The errors have the erasure's 412. |
| The window is off by default, and `--window-days 90` holds 92 dates | Unchanged, and stated at the top of its page. Turning it on would expire stored data, and a narrower one would refuse a till whose date is ahead. |

**Test.** None: only documents changed.
