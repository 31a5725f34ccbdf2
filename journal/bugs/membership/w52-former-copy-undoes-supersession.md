# W52: a former copy made a superseded process serve again

Found by the independent test of client histories (`former_copy_revives_superseded_process`); a gap in the fix of W32. A replaced replica ran on as
a spare, and the primary's machine was then replaced under its host name. When the old process resumed, an exact answer had 200 of 300 acknowledged baskets.

**Cause.** A process stops being superseded when its peer names it again. The coordinator accepted that from any heartbeat, and a spare names its last peer for as long as it runs.
The old process also overwrote its node's higher position in `CommittedReports`.

**Fix.** Only a serving copy ends a supersession, at that epoch or a later one, and not if it has been reported as superseded itself. `CommittedReports` keeps each node's highest report.

| Rejected option | Reason |
|---|---|
| A node names its peer only in the epoch of their reconciliation | A paused former copy resumes in that epoch, and a survivor in a frozen epoch could correct nothing |
| Ignore every superseded process | The inference of W48 rests on the order of heartbeats, so two delayed ones could withdraw both healthy copies until a restart. Such a process still counts while its log has every known commit. |

**Cost.** None measured. The open case of [W32](w32-replaced-machine.md) remains. By reading, it includes both machines being replaced at once, if the leader hears of no later write.

**Test.** `NodeMoveTest.formerReplicaDoesNotUndoASupersession`, with a running and a paused former replica.
