# C958, O959: two commands in a cluster of mixed releases

**Found by** the independent test of the rolling upgrade.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| C958 | After a restore, `confirm-state` got 404, so every query stayed refused | The first coordinator of the list was a follower of 0.5.0, which redirects only the paths that it has | The command first asks for the status, which leads it to the leader |
| O959 | `finalize-upgrade` locked out a retired site's running nodes of 0.5.0, and a later `add-site` made exact queries fail | It checked only the members | It also checks the connected copies of other sites |

**Not chosen.** The client could try every node after a 404. But a site of 0.5.0 answers each request for a fence so, and its writes would then wait for a spare that is off.
So a client's first write can still go without a fence, if it meets a replica of 0.5.0 beside a primary of 0.6.0. That is as safe as in 0.5.0.

**Cost.** One request.

**Tests.** `ConfirmStateCommandTest` and `RetiredSiteUpgradeTest`. I have not seen either fail without its fix; the tester's two scripts failed before it, and pass now.
