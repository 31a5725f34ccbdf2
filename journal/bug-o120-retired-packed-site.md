# O120: a packed site that an earlier release had retired could not return

**Found by** the independent test of the operator's tools. It is a remainder of [O2](bug-o2-readded-site.md) and [O31](bug-o31-reused-ports.md).

**How it showed.** 0.3.0 retired a site of a local cluster with `--site-processes`. After the upgrade, `add-site` exited with 2: "was retired with its copies on nodes
[sites-1, sites-0]; include both". The command has no option for that.

**Cause.** Earlier releases wrote no `former-sites.json`, so the command made up the default ids. Only the coordinator's log had the real ones, and no reply showed them.

**Fix.** A retirement in the reply of `/v1/membership` has `retiredCopies`. `add-site` uses them if no file has the site and the default ids lack one of them.
The retirement does not record spares, so such a site gets a new spare process if the others have a spare. Advice to edit `cluster.json` was rejected, because P92 promises that the command works.

**Cost.** One more field in each entry of `changes`. **Test.** `MembershipCommandsTest.packedSiteThatAnEarlierReleaseRetiredIsAddedAgain`.
