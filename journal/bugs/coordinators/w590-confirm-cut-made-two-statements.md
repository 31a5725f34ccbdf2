# W590 to W594, O595, O596: `confirm-cut` made two statements, and named no loss

**Found by** the independent test of the operator's tools (W590, W591, O595, O596), and by the inventory of documented limits. The design is in [accepting-a-loss.md](../../decisions/accepting-a-loss.md).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| W590 | The printed restore, with a site off, published that site at sequence 0, and an exact answer lacked its baskets | `restore` read the settings, which waited for every site, so step 1 prescribed a false statement | After a logged loss that read waits for no site. `confirm-cut` is then refused unless it names the absent sites. |
| W591 | The `confirm-cut` of step 1 also accepted the lost changes, if the absent site reported during its wait | The uncertain sites at the end of the wait selected the statement | Only the new `confirm-state` ends a refusal |
| W592 | After an old disk without an `add-site`, the advised command made answers omit a running site ([T190](../tests/t190-accepted-retirement.md)) | A mark showed that something was lost, but not what | Marks have checksums, and each part that differs must be named |
| W593 | A replaced machine returned to a coordinator that had lost its disk, and gave an outdated exact answer | The statement of `replace-node` had no mark | It has one. The leader also logs the epoch of a pair that has accepted a loss which it does not know. |
| W594 | A single coordinator without a machine id moved and returned, beside an old site disk, and a cut fell | The id 0 selected the weak fence of three coordinators | In a deployment it draws an id at each start, and so needs the full fence. `BORDERMINE_MACHINE_ID` now counts too. |
| O595 | `backup` of an emptied coordinator succeeded with no document | The listing filtered out the loss notice | It is refused, and repeated if a listed document has vanished |
| O596 | No alert fired while every query was refused | No metric showed it | `bordermine_state_outdated` and `QueriesRefused` |

Requiring a machine id for W594 was rejected: a coordinator in a container would not start after the upgrade, and the full fence is as safe.

**Costs.** A mark has about 30 more bytes, and 60 during a loss. Each change of a document or the sites computes the CRC32C of all documents, at most 16 MiB. A lost `replace-node` now stops answers until `confirm-state`, unless all sites take writes when it is found.
A coordinator without a machine id needs both copies of most sites after a reboot, or `--former-disks-deleted`.

**What remains.** A cluster of one site has no other site to store the mark of W593. A leader that hears only the replaced machine then holds the bytes of a cluster whose other copy is down, which must answer.

**Tests.** `LossAcceptanceTest` for W590 to W593, the third case of `MonotonicCutTest.oldDiskOfTheOnlyCopyThatHeardALeaderDoesNotProveAFormerHost` for W594, `BackupTest.documentsReturnAfterEveryCoordinatorLosesItsDisk` for O595, and
`PrometheusTest` for the metric's name. The tests of W593 and W594 fail without their fixes; the others use the new command, so they were not run on the old code.
