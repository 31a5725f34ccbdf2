# C740, C741: an epoch change waits for a bad disk without a timeout

**Found by** the independent tests of the core and of operations, on 0.5.0. **Open.**

**How it showed.** A site took no write and its queries timed out, although two of its three nodes ran with intact disks.

- C740: the spare's syncs block while writes continue, and then a copy restarts.
- C741: one disk fails while the site is idle. Another node then restarts, or `replace-node` hands a copy over to the failed spare.

**Cause.** `Successions` neither drops a slow spare nor refuses it in a failover. `DiskProbe` probes only a disk that has already failed, so an idle one counts as good.
The voters then leave their epoch, and `EpochState.continueSuccession` waits for the node that cannot store the next one.

**Fix.** None was attempted. Probing idle disks and dropping a stalled spare would only narrow the interval. A timeout of the succession changes the epoch protocol, and needs the model in `EpochSimulationTest`.

**Tests**, in the site's `FailoverTest`, expected to fail: `copyRestartsBesideAStalledSpare`, `nodeRestartsBesideAnIdleFailedDisk` and `handoverBesideAnIdleFailedSpareKeepsTheSiteWritable`.
A full disk does not show C741 in the simulation; every write must fail, as with `SimulatedDisk.failWrites`. With one write 15 s before the restart, the site stays writable; with one 1 s before, it does not. That second case was not examined.
The first version threw an unchecked exception, which a site does not count as a disk error, so it might not have noticed a fix.
