# L14: lost coordinator disks undid changes in silence

This describes release 0.4.0. [Replicated marks](../../decisions/replicated-marks.md) have since replaced its mechanism and closed its open cases.

Found by the independent test of 0.3.0. One coordinator was down during a catalog change and a retirement, the other two lost their disks, and the old
catalog and the retired site returned without a word. From the documents: a single coordinator with two corrupt state files started empty.

**Partly fixed.** No coordinator starts empty by itself any more. A change whose two disks are gone is still lost, and is now reported.

| Case | Who can tell | Now |
|---|---|---|
| Both state files of a single coordinator are corrupt or unreadable, or missing beside saved rows | It | Refuses to start, and changes no file |
| Two or three Raft logs are damaged, and no peer has their entries | They | Wait, and change no file ([L16](l16-raft-log-discarded.md)) |
| Two of three start with empty disks | They, by `log_lost` | The third decides, and the leader records a loss |
| An old or empty disk, and a site echoes a leader that the log lacks | The leader, if it sees that echo before the site has stored its own id | It records a loss |
| Old or empty disks lack a change that a site has stored | That site, by its [mark](#marks) | The leader records a loss, and refuses the answers that may be wrong |
| They lack a change that no site has stored | Nobody | Undetected |

The record is the document `loss-notice`. It survives failovers, is a warning in `status`, is left out of backups, and ends with a `confirm-cut`
while no site is uncertain.

## Marks

Each change of a document, and each addition, retirement or restore of a site, gets a *mark*: the leadership, a rising number, [its time](w86-former-disk-outdated-catalog.md), and a checksum of what
answers depend on. Every site node stores the last mark on its disk and in shared memory, and echoes it. The leader confirms a change after the first echo. It waits at most 2 s, and not at all if it hears no node.
The log has the last mark of each leadership, so an echo that it lacks proves a loss.

| Option | Result |
|---|---|
| A plain count of changes | A leader on an old disk reaches the same count with other changes while the sites are off. Hence the leadership. |
| A node stores any leader's mark | That erases the evidence, as it does for the leadership's id. A node replaces another leadership's mark only if the message lists it as checked, which it is only once the loss is logged. |
| Repeat a lost retirement from the mark | The node may have missed a later addition, and the answers would omit a member. Not built. |
| Refuse after any loss of two disks | It would stop every cluster that lost nothing, against P44. Not built. |
| Refuse after any proven loss | P95 promises that a single coordinator recovers with an empty disk. Not built. |
| Refuse while the checksum differs from that of the last lost change (chosen) | Repeating the changes ends it, and so does `confirm-cut`. Documents stay readable and writable, for the repair. |

Two kinds of proven loss only get the warning. A saved result is in no answer to a query. A log that started empty after the change has no outdated document. A single coordinator's members were exempt too, until [W104](../membership/w104-old-configuration-omits-site.md).
The checksum omits a restore, because the site's epoch already stops the answers.

Cost: each such change writes a file on every site node, and waits for the fastest one. A `PUT` of a site group took a median of 49, 53 and 74 ms instead of 18, 20 and 31 ms, in the runs of [L15](../sites/l15-corrupt-last-record.md).
A heartbeat has about 26 more bytes.

## What no node can know

P46 lets two coordinators confirm a change while the third is down, and a site that is off must be retirable. Take two runs in which no site node can be reached, or can write, from before a change until
both disks are replaced by older ones and their machines reboot. Only the first run has the change. Every remaining disk and memory has equal bytes in both, and the second must answer (P44).
So no node can restore the change, or know of it. The same holds for a single coordinator, and if the nodes that stored the mark reboot with old disks too.

While the nodes with the mark are off, the leader is in the same position. It finds the loss when one returns. Reads of documents wait for no site, so they can precede the warning.

## Tests

`LostChangesTest` covers the marks. Its first case has the faults of the former expected failure. The one in `UnwitnessedLossTest` now keeps the sites off during the change.
The rest is in `RaftDamageTest`, `SingleDiskErrorTest`, and `UncertainSitesTest`, whose case for two corrupt files asserted the empty start and now asserts the refusal.
`FaultHistoryTest` corrupts both files of a single coordinator in some runs, and relied on the empty start. In just those runs `ProcessFaults` now removes the state as an operator would; its seed, workload and checks are unchanged.
`MonotonicCutTest.repeatedAdditionOfAnAbsentSiteDoesNotLowerItsSequence` relied on an answer that omits the lost member. It now asserts the refusal and accepts the loss first; the rest is unchanged.

## Small documents in their marks (0.6.0, not built)

The inventory of limits proposed to store small documents with their marks. By calculation, not by measurement:

| Document | Why a mark cannot hold it |
|---|---|
| Site groups | A group of 600 sites has about 5 KB of ids. Every node echoes the mark in each heartbeat, so 1,800 nodes would send 4.5 MB a second for one such group. The log also keeps up to 4,096 marks. |
| The catalog | Up to 4 MiB |
| Saved results | They have unmasked counts of the whole chain, which no store's machine may hold |

Groups could go to the sites once, by their checksums, and be fetched after a loss. That is a second store of documents, with its own transfer, for the part that is easiest to enter again. Instead the marks got
[checksums](../../decisions/accepting-a-loss.md), so the loss is named, and a backup that lacks a change is noticed. `LossAcceptanceTest.siteGroupSurvivesTheLossOfTheOnlyCoordinatorDisk` expects the failure.
