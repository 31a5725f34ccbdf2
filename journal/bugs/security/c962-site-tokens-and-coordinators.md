# C962, O963: the exchange of site tokens stopped loads

**Found by** the independent test of [site tokens](../../decisions/site-tokens.md). Both came with that change.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| C962 | One of three coordinators is revoked and still runs. A running feed stalls, and `ingest` gets 401. | After the site's refusal, the client asked the same coordinator again | It moves on from the signer, once for all its tokens |
| O963 | The only running coordinator of three has restarted, and exchanges no token | It waited for a leader to learn the cluster version | It takes the version of its data directory |

**Tests.** `SiteTokensTest` and `test_site_tokens.py`, which I have not seen fail. O963 has only the tester's script.
