# L30: renamed hosts got other data directories

**Found by** the independent test of the operator's tools, in the fix of [L24](l24-renamed-hosts.md). 0.3.0 has it too.

**How it showed.** The coordinators' `dataDirectory` had been edited in `cluster.json`, and their hosts were renamed in order. Each kept its id, got another
directory, and was ready without the catalog, the groups and the saved results. Omitting the first run's `--data-dir` did the same, also on a `site` line.

**Cause.** `DeploymentLayout` reused a process only for the same id and host. `SiblingDirectories` searches only the new parent.

**Fix.** A new host that takes over a process inherits its `dataDirectory` and `pidFile`, in every role. A packed process changes its id, so it inherits the parent,
where the check of L24 finds the former directory. If the directory is not below an explicit `--data-dir`, `cluster init` refuses before it writes anything.

**Options.** Ignoring that `--data-dir` would cause the same loss for an operator who has copied the data there. Obeying it would keep the bug for one who always passes it.

**Cost.** To move a process to another host and another directory, edit `cluster.json`. A new host that takes an id which had already left the list is a new process, and inherits nothing.

**Tests.** `ClusterInitTest`: `renamedHostsKeepTheirDirectories`, `renamedPackedHostKeepsTheParentOfItsDirectory`, `newHostOfAProcessIsRefusedWithAConflictingDataDirectory`.
