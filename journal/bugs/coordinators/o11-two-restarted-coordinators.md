# O11: two restarted coordinators wait for the third

**Found by** the independent test of 0.3.0. **Limit:** the wait is needed for a right answer.

**How it showed.** C stays down, and A and B restart at the same time with their own disks. Queries fail until C runs. Restarts in turn work.

**Why A and B cannot decide.**

| | History 1 | History 2 |
|---|---|---|
| 1 | A stops | A stops, and its disk is copied. It starts again. |
| 2 | B stops | B stops. A and C confirm a new catalog. |
| 3 | C stops | A and C stop, and A's disk is restored from the copy |
| 4 | A and B start | A and B start |

Both disks are equal in the two histories. Going on is right in the first, and loses a confirmed catalog in the second, after one old disk, which the cluster
promises to survive. The sites do not help: C leads throughout, and a catalog never reaches them.

Shared memory separates the histories only if the machines did not reboot and A never ran elsewhere. If A ran on another machine in step 2 and returns to the
former one, its memory agrees with its disk.

**Failed attempt.** The gate took its fence from one peer once the other had refused 20 polls. In both variants of history 2, with and without a reboot, the group
then elected a leader and served the old catalog. Requiring the proof from shared memory would remove only the variant with the reboot.

**Not tried.** Keeping the two survivors' [promises](../../decisions/coordinator-recovery.md) in shared memory would cover processes that restart without a reboot after both had noticed C's
failure. It is wrong if both have run elsewhere in between, so it weakens the guard, and it does not help after a power cut.

**Test.** `ReplicatedStoreTest.twoRestartedMembersWaitForTheThird` runs history 2, and fails with that attempt.
`CoordinatorGroupTest.twoRestartedCoordinatorsNameTheThirdAndAnswerOnceItRuns` runs history 1.
