# O31: a site that an earlier release had retired could not return

**Found by** the independent test of the operator's tools, in the fix of [O2](o2-readded-site.md).

**How it showed.** Earlier releases wrote no `former-sites.json`, so a later site of a local cluster took the retired site's ports. `add-site` logged the return, failed with
"address is repeated", and exact answers waited for a site that never ran.

**Cause.** A returning site got its retired assignment with the old addresses, whatever the request said.

**Fix.** A copy that keeps its id and its host takes the request's ports. It has the same disk, so the roles and the epoch stay; a node stores a changed assignment of its own
epoch. Another host still needs `replace-node`, which checks the disks. Reserving the retired ports would not help once the earlier release has reused them.

**Cost.** None. **Test.** `NodeMoveTest.retiredSiteReturnsWithOtherPorts`.
