# O965: after a restore, the status can ask to remove a spare that is removed

**Found by** a fault script whose setup failed now and then. **Open,** without a test.

**How it showed.** `replace-node` removes a dead spare. Seconds later both copies are restored from a backup that is older than that, and start. `status` says that the site waits for the spare, and names `replace-node`.
Repeating that command succeeds and changes nothing. `restore-site`, the restore's next printed step, succeeds.

It showed in 3 of 8 runs at a high scheduling priority, and in none of 9 on saturated cores. 0.5.0 showed it in 2 of 3. I did not find the cause; probably the copies were stopped before they had stored the removal's epoch.
