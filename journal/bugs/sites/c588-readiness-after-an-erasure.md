# C588, O589: an earlier erasure kept a restarted node from being ready, and hid other reasons

**Found by** the independent test of the operator's tools.

Each start checks the files for erased items again, once the node has caught up.

**C588.** A follower did so only if its tail was committed. A former primary keeps an abandoned record until the site's next write supersedes it, so at night it never became ready. The condition is deleted: maintenance
reads only the committed prefix, as on a primary, which also has uncommitted records. **Test.** `ErasureRestartTest`, which fails with the condition.

**O589.** `/health/ready` named the pending check first, so a node that waited for its replica blamed the erasure. It now names the check only when nothing else is missing. **Test.** The end of `EraseCommandTest`, not run on the old code.
