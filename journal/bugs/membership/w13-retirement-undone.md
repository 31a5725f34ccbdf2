# W13: a restart undid a retirement

**Found by** the independent test of 0.3.0.

**How it showed.** A site was retired while the single coordinator's `cluster.json` still listed it, as in every deployment until the new bundle is
copied. The next start added it again, and exact answers counted it. Two concurrent `retire-site` commands left a local cluster in the same state.

**Cause.** A single coordinator cannot tell its disk from an old one, which may predate the return of a retired site. So the file decided
(copy-replacement.md). The commands also read, changed and wrote the file without a lock.

| Option | Result |
|---|---|
| Never add a retired site | An old disk silently omits a site that was added again |
| Trust the disk if its witness in `/dev/shm` holds | Fixes process restarts, but a reboot still undoes the retirement |
| Ask the site's nodes | Those of a retired site are off |
| Refuse the retirement while the file lists the site | Breaks the documented order, and the HTTP request in a local cluster |
| **Keep the file's side current** | Chosen |

A retirement now writes `SITE.retired` with the configuration, outside the data directory, and a start ignores a listed site that has this marker. The marker is
written after the retirement is logged and deleted before an addition is, under one lock, so a member never has one. It also outlasts the loss of the
disk. In a bundle it lies in `credentials/`, the only directory that installed systemd units may write. A start deletes the markers of sites that the file no longer lists.

| Place | State |
|---|---|
| Single coordinator: process restart, reboot, lost disk | The marker decides |
| Three coordinators | Read the file only when all disks are empty. They write no marker, which a later leader could not delete. |
| `retire-site`, `add-site`, `replace-node`, `cluster start` and `cluster init` on one directory | Take `cluster.lock` |
| An interrupt between the request and the file's update | The marker covers it, and a repeat completes it |

**Not covered.** A retirement that 0.3.0 logged has no marker until `retire-site` is repeated. A coordinator that moves to another host needs a host list
without the site. If a former host is used again with its old disk and its old marker after the site has returned, `add-site` must be repeated.

**Cost.** One synced file for each retirement.

**Tests.** `MembershipCommandsTest`: `retirementOutlastsRestartsUntilTheSiteIsAddedAgain`, which also returns to an old disk, and
`concurrentAndRepeatedCommandsKeepTheFileAndTheProcessesComplete`.
