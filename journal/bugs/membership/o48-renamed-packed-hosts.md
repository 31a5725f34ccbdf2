# O48: a packed site stays down after both of its hosts are renamed (open)

**Found by** the independent test of the fix of [L30](l30-renamed-host-directory.md). 0.3.0 has it too.

**How it shows.** Both hosts get new names at once and keep their disks. Each `replace-node` fails with `REPLICA_UNAVAILABLE`, and the `add-site` that `status` advises exits with 2.
Undoing the rename recovers all baskets. Renaming in turn works, as does renaming both hosts of a site that is not packed.

**Cause.** A packed id is formed from its host, so a rename is a replacement, which needs a survivor under its former id.

**Why it is open.** Two fixes were examined by reading, and neither was built. Keeping the id needs another record of which sites are packed, and changes the documented ids of a move.
Refusing such a list in `cluster init` would also refuse the correction of a deployment that has never started, and two runs without a `replace-node` between them would still get there.

**Test.** `ClusterInitTest.packedSiteKeepsAMemberIfBothHostsAreRenamed` is expected to fail.
