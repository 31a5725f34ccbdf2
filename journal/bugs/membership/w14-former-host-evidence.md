# W14: a former host's disk was taken for the current one

Found by the independent test of 0.3.0 (`old_site_disk_hides_later_leader`, `former_host_with_earlier_release_disk`). In both scripts a
cut fell from 2 to 1. [Uncertain sites](../../decisions/uncertain-sites.md) had listed both as assumptions.

## An echo from an old disk

The fence needs one copy of most sites, and the proof of a disk needs both copies of half. If the one copy that had stored the later
leader's id returned with an old disk, both copies echoed the former id.

| Option | Verdict |
|---|---|
| Fence with both copies | A dead copy would stop queries after a reboot (P39) |
| Echo only what the process has heard | `cluster stop` and `start` would wait for an absent site (P48) |
| Echo only what the process or the machine's shared memory holds (chosen) | No backup includes it. After a reboot the node echoes nothing, which is safe. |

The file on disk remains for the coordinators' machine id, which must survive a reboot.

## A disk of 0.2.0

Its log has no leadership ids, and was called complete because no site could echo one. That is no evidence. It now stays in doubt until
all sites have reported or an operator runs `confirm-cut`.

## Cloned machines

Not reproduced. It needs `confirm-cut` or a retirement with exactly half of the sites off, and two machines with the same
`/etc/machine-id`, host name and user. Hardware addresses would separate some clones, but change with each virtual interface, and would
then refuse the documented case of one machine.

## Cost

A site whose machine rebooted while no coordinator ran does not count toward the half that proves a disk. An upgrade from any earlier release
needs `confirm-cut` if some site is off, because those releases left nothing in the sites' shared memory.

## Tests

`MonotonicCutTest.oldDiskOfTheOnlyCopyThatHeardALeaderDoesNotProveAFormerHost` (with and without a reboot) and `CutCertaintyTest`.
