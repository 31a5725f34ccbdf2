# L26: `restore-site` trusted the last report of a stopped spare

**Found by** the independent test of the operator's tools. The journal of [L21](l21-lost-copy-beside-silent-spare.md) had wrongly called this command safe.

**How it showed.** A spare lost its link to the leader and went on copying. It was off when both copies were restored from an older backup. `restore-site` succeeded, and the
spare later archived 400 acknowledged baskets.

**Cause.** The command accepted a report of any age, to allow for a paused spare. Also, a spare with a damaged or unreadable log reports no `stored_sequence`, like one with an
empty disk, so both commands that abandon a log took it for empty.

**Fix.** A node that has read its log reports `known_sequence`, the last sequence that it knows to be committed, even if the log no longer reaches it. `restore-site` and the
declaration of a lost copy need that field from each spare, from the last 5 s, and compare it with the copies' logs.

**Cost.** A paused, stopped or unreadable spare must be started, emptied or removed first.

**Tests.** `SpareRecoveryTest`: `restoreIsRefusedAfterAnOutdatedReportOfTheSpare`, `restoreIsRefusedWhileTheSparesLogIsDamaged`.
