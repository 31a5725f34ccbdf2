# L32, L33: `cluster init` chose a directory that the operator had left

**Found by** the independent test of the fix of [L30](../membership/l30-renamed-host-directory.md). 0.3.0 obeyed `--data-dir` in both cases.

**How it showed.** All coordinators were ready without the catalog, the groups and the saved results. The files stayed on disk, and `status` warned.

| Id | Trigger | Cause | Fix |
|---|---|---|---|
| L32 | Renamed hosts, and `--data-dir disk` after `disk/bordermine` | L30's check accepted any ancestor, and then ignored it | The option must equal the parent, after normalization |
| L33 | Hosts were renamed, their data moved, and the rename undone | The entry of `host-history.json` won over the current directory and over `--data-dir` | If the two directories differ, `--data-dir` must select one |

**Not chosen** for L33: always inheriting the current directory. A machine that really returns has its data in the earlier one, which is [L25](../membership/l25-returning-hosts.md).
If both have one parent, the current one is used, and `SiblingDirectories` refuses an empty start beside the other.

**A wrong first version** also checked `--data-dir` where the two directories agree. `returningHostsGetTheirFormerProcesses` failed: such a host is like one that never left, which ignores the option.

**Cost.** Two more refusals of `cluster init`, each with the option to pass.

**Tests.** `ClusterInitTest.newHostOfAProcessIsRefusedWithAConflictingDataDirectory` and `returningHostNeedsTheDataDirectoryIfItsProcessHasChangedIt`.
One case of `renamedHostsKeepTheirDirectories` asserted L32, as its finder noted. It now passes the parent, and the ancestor is a case of the refusal.
