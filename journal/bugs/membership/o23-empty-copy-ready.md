# O23: a copy with an empty disk was ready

**Found by** the independent test of the operator's tools.

**How it showed.** A spare had taken over a copy. With a replaced disk it answered `/health/ready` with 200 before it had any record, so a rolling replacement could go on to the last copy.

**Cause.** A spare is ready without a log, and an empty or old disk falls back to the role in `cluster.json`.

**Fix.** A node counts as a spare only once a coordinator or its peers have confirmed the assignment.

**Cost.** A restarted spare is ready later. **Test.** `NodeMoveTest.formerSpareWithAnEmptyDiskIsNotReadyWithoutItsAssignment`.
