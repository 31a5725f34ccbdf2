# O120: a packed site that an earlier release had retired could not return

**Found by** the independent test of the operator's tools. It is a remainder of [O2](o2-readded-site.md) and [O31](o31-reused-ports.md).

**How it showed.** 0.3.0 retired a site of a local cluster with `--site-processes`. After the upgrade, `add-site` exited with 2: "was retired with its copies on nodes
[sites-1, sites-0]; include both". The command has no option for that.

**Cause.** Earlier releases wrote no `former-sites.json`, so the command made up the default ids. Only the coordinator's log had the real ones, and no reply showed them.

**Undone attempt** (ef03f4a7). Each entry of `changes` in `/v1/membership` got the retired copies, from which `add-site` took the ids. It passed its independent test with four layouts of 0.3.0.
But `UpgradeTest` requires that reply to equal the earlier release's, and nine of its cases failed. The bug affects only local clusters and loses nothing, so that test was kept as it is.

**Fix.** The nodes of a retired site keep its directory. For a site that no file lists, `add-site` takes the processes of the local cluster that have that directory. No reply changes.

**Test.** `MembershipCommandsTest.packedSiteThatAnEarlierReleaseRetiredIsAddedAgain` was the expected failure, and now also counts the earlier basket.
