# Replacing a machine when the site is the authority

## Problem

A site's nodes [start their own epochs](site-epochs.md), and without two voters they wait for every member. A lost machine needs an operator's statement, which the coordinators store.
That statement outlives its use: a disk from before it may boot years later, and the machine may return, repaired or with its old process. The first model of the protocol left all of that out.

## The model

A randomized model in Python ran 120 steps a schedule on three to five machines: delayed messages, crashes, old and empty disks, `replace-node`, returns, and outdated messages of the coordinators.
It checked that no served record is lost or reordered, and that a read includes every acknowledged write. It was a scratch model; the seeded simulations of the real code replace it.

| Attempt | Violations | Why |
|---|---|---|
| A counter of statements in each epoch; a survey that omits a machine also asks every listed node | 7 in 200,000, then 3 in 400,000 | The list is not the set of members: a spare can be a member and unlisted, and a process can hold an old list |
| The statement names the last epoch that it covers, and the one new machine | 20 in 60,000 | With two survivors there is no new machine. A dropped spare's disk and one empty disk then omit the lost machine, and never ask the other survivor. |
| It names all successors: the survivors and the new machine | 2 in 100,000 | The machine returned and was declared lost again. The first statement sent an old disk to a successor that never joined. |
| **The same, and a second statement on a machine replaces the first** | 0 in 400,000 | 382,401 statements, 62,143 returns. Four schedules ended without a write, and were not examined. |

The first 40,000 schedules of the first attempt found nothing, so it was announced as safe too early. Each of these weakenings of the last attempt was caught:

| Weakening | Violations in 40,000 |
|---|---|
| No successors | 27 |
| The statement covers later epochs too | 403 |
| The coordinators accept answers of an ended member | 1,910 |
| They judge it by its stored epoch, not the one in which it last reconciled | 29 |
| A returned machine does not count as the lost disk | 6 |
| A host name identifies a member | 3,198 |
| A copy whose epoch has a spare answers a probe alone | 2,872 |
| A lone copy counts the end of its log, not its committed prefix | 1,352 |

## Decisions

- **The command is a function of the site's state** (`NodeReplacement`), so a repeat after a leader change continues it. A handover is not logged; only the list of nodes and the statement are.
- **A running copy is handed over, never declared lost.** A membership ends only while the site waits for that machine, so its survivors have left their epoch.
- **Answers are filtered when a request is routed.** The statement raises the membership version, which restarts every query, so no earlier probe counts. Aggregators route by member id.
- **An ended machine answers again only if it is listed again**, and no successor has its name. The epoch number alone failed in the simulation: with an old disk on the survivor, the machine knew a higher one.
- **A silent node leaves the list**, even if a spare has taken its copy. Release 0.4.0 told that case from a repeat by parsing its log, and could not remove such a node from a healthy site.
- **Commits are filed by history id.** Epoch numbers restart when all disks are lost, so an aggregator's old report used to defeat a restore.
- **Only a change of the pair is logged.** An entry for each epoch would raise the membership version, and restart all queries, at every restart of any of 600 sites.
- **A member is its machine id and the path of its data directory.** Nothing in the directory can serve, because it may be empty. The path is relative in a local cluster, which may move.
  A renamed packed host now keeps its directory. An id that ignored the directory's name was rejected: two processes on one machine could share it.
- **A single coordinator no longer adds a retired site from its configuration**, so the marker files are gone. If its old disk lacks the site's return, the change's mark stops the answers.

## Limits

*A returned machine beside an old disk.* P and R are a pair, P is cut off and declared lost, and R and T take writes. R then boots from its earlier disk without an uplink, and P returns.
P and R now hold the bytes that they would hold if R had merely restarted and nothing had been declared, and in that case they must take writes. So a returned machine counts as the site's one lost disk.

*A single coordinator that loses its disk* forgets the statement. If it then hears only P, it sees a survivor whose peer is down, which must answer. Three coordinators keep the statement.

## Tests that changed with the design

| Before | Now |
|---|---|
| W32, in 9 tests of `NodeMoveTest`: the coordinators hear of a new machine late, or never | It cannot join before `replace-node` is logged. `ReplacedMachineTest` keeps the former process uninformed, with 1 and 3 coordinators, aggregators and leader restarts. |
| L55, W107: a spare is added while a copy is cut off, and takes over | It is not admitted, and no write is acknowledged: `OutdatedDiskTest.spareIsNotAdmittedWhileACopyIsIsolated` |
| `DelayedHeartbeatTest` on the deleted classes | C45's history in the whole cluster: `ReplacedMachineTest.delayedHeartbeatOfAFormerProcessWithdrawsNoCopy` |
| A copy is not declared lost while a spare is silent | The statement is logged, and the site goes on waiting for the spare: `LostNodeTest.twoLostMachinesNeedRestoreSite` |
| `restore-site` is refused while a spare has another log | The site answers nothing until one of the logs is moved away: `LostNodeTest.backupOfEqualLengthDoesNotDisplaceTheLogOfASpare` |
| A copy is given to a spare that the survivor cannot reach, or in a frozen epoch | The spare votes but gets no record, in `MembershipSimulationTest` |
| A repeated `replace-node` keeps a dead former copy | It keeps a running one, and removes a dead one |
| A spare's disk moves to a node that starts after the command | That node runs before the command |
| An old coordinator disk adds a returned site from its configuration | It answers nothing until `add-site` is repeated |
| `EarlierRestoreTest` on the coordinators' log | The sites upgrade first, so `EarlierReleasesTest` has it |
| A Raft reply carries superseded processes | Deleted with that field |
