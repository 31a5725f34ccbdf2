# L24: renamed hosts exchanged their process ids

**Found by** the independent test of the operator's tools, in the fix of [L17](l17-host-order.md).

**How it showed.** `coordinator A B C` had become `B C D`, so D had the first id. All three machines then got new names and kept their disks. Each got another id,
started with an empty directory beside its real one, and was ready without the catalog, the groups and the saved results. A `site` line had the same fault.

**Cause.** New hosts took the free ids in the order of the ids. `cluster.json` does not have the order of the last list, and nothing on a host looked at its other directories.

**Fix.** `cluster init` keeps each line's order in `host-history.json`, and new hosts take the ids of the departed ones in that order. Storing `cluster.json` in the list's order
was rejected, because the order of a site's nodes gives the roles of epoch 0.

No rule can match names to machines if the operator renames and reorders at once. So a process whose data directory is missing also refuses to start beside the directory of
a coordinator, or of its site, that no process of its host uses (`SiblingDirectories`). This covers a renamed packed host too, whose id contains its name.

**Not covered.** Loopback hosts, whose processes all share one parent directory, also with replaced ones. A sibling whose `identity.json` is unreadable is ignored.

**Cost.** One file. Hosts that share one parent directory over the network must create their data directories first.

**Tests.** `ClusterInitTest`: `renamedHostsKeepTheIdsAtTheirIndexes`, `processDoesNotStartEmptyBesideTheDirectoryOfAnotherId`.
