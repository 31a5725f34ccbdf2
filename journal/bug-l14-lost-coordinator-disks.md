# L14: lost coordinator disks undid changes in silence

Found by the independent test of 0.3.0. One coordinator was down during a catalog change and a retirement, the other two lost their disks, and the old
catalog and the retired site returned without a word. From the documents: a single coordinator with two corrupt state files started empty.

**Partly fixed.** No coordinator starts empty by itself any more. A change whose two disks are gone is still lost, and is now reported.

| Case | Who can tell | Now |
|---|---|---|
| Both state files of a single coordinator are corrupt or unreadable, or missing beside saved rows | It | Refuses to start, and changes no file |
| Two or three Raft logs are damaged, and no peer has their entries | They | Wait, and change no file ([L16](bug-l16-raft-log-discarded.md)) |
| Two of three start with empty disks | They, by `log_lost` | The third decides, and the leader records a loss |
| An old or empty disk, and a site echoes a leader that the log lacks | The leader, if it sees that echo before the site has stored its own id | It records a loss |
| Old disks from within the last leadership | Nobody: they look like a reboot | Undetected |

The record is the document `loss-notice`. It survives failovers, is a warning in `status`, is left out of backups, and ends with a `confirm-cut`
while no site is uncertain.

## Why the change cannot be kept

P46 lets two coordinators confirm a change while the third is down, and a change does not wait for any site. Take two runs that differ only in a change
confirmed just before both disks are lost, with the sites cut off meanwhile. The remaining nodes have equal bytes in both. So none can restore the change, or know that there was
one. The same holds for old disks, and for a single coordinator.

## Not done

- **Refusing all answers after the loss of two disks**, until an operator accepts it. By the argument above it would also stop every cluster that lost nothing. The documents
  promise that those recover with a restart (P44), and `ReplicatedStoreTest` and the fault simulations require it.
- **Letting the sites store a count of changes.** It would turn "may be lost" into "is lost" whenever a site had heard the change, also for old disks
  within one leadership, and would allow a refusal in just those cases. It needs a new stored record at the sites, and was not attempted.

Tests: `RaftDamageTest`, `SingleDiskErrorTest`, and `UncertainSitesTest`, whose case for two corrupt files asserted the empty start and now asserts the refusal.
`FaultHistoryTest` corrupts both files of a single coordinator in some runs, and relied on the empty start. In just those runs `ProcessFaults` now removes the state as an operator would; its seed, workload and checks are unchanged.
