# O711 to O716: clients with absent nodes and large replies

**Found by** the independent tests of loading and of the libraries' limits.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| O711 | After a site had moved out of a shared process, a running client failed every write | That process answers 404, which no client repeated elsewhere | Both clients try the other nodes, and report the 404 once all have given it. They recognize its message, so that this works with 0.5.0's nodes. | `BordermineClientTest.leavesANodeThatNoLongerHasTheSite`, `test_absent_nodes.py` |
| O712 | With `time_column`, Python loaded no site while one was down | It fetches every site's day rule first | An unreachable site is assumed to have another's rule, which is verified before its first write, as in `ingest` | `test_time_column_loads_a_site_while_another_is_down` |
| O713 | A silent site delayed Python's other writes by 47 s | The check's 5 s bound only the retries, not the read timeouts | A check leaves a node that fails one health check, after 2.5 s, and its timeouts do not grow. A short timeout alone would skip the check of a large batch at a healthy site. | `test_check_of_a_silent_site_ends_within_its_retry_time` |
| O714 | The limit of tag values refused a load after another site was written | `/loads/check` gets no tag values | Its body has them, from `ingest`, Python and `Load.withTagValues`. Release 0.5.0 ignores the field. | `SeveralSitesTest.limitOfTagValuesAtOneSiteStopsAllWrites`, `test_tags.py` |
| O715 | Python failed on over 2 GiB of item text | One Arrow string array has 32-bit offsets | `to_arrow` decodes in chunks, and frames join large chunks with 64-bit offsets | `test_large_tables.py`, with a lowered limit |
| O716 | The redirect of a URL above 16 KiB got 500 | Jetty's limit for response headers was below that for requests | It is twice the limit for requests | `HttpServerTest.redirectsTheLongestUrl` |

**Cost.** A client whose other nodes are all down now waits for its retry time, instead of failing at once with the 404.

The tests of O711, O716 and `to_arrow` were seen to fail without their fixes. That of frames only exercises the new path, because the overflow itself needs 2 GiB.

Those of O712 and O713 were expected failures before. The mock of O712 lacked the fence, so it could not have passed; it now serves one. The two tests of O714 replace an expected failure with the same scenario, and were not run on the earlier code.
With `--spread`, every site is checked for all values of the input.

**O1010, open.** The independent test of O712's fix found its rest: if the rows of the absent site fail with the assumed rule, for example beside `date`, no site is loaded. The error blamed the frame, and is now `UnavailableError`.
To load the others, those rows would have to be read apart, once their site answers. The second case of O712's test is expected to fail.
