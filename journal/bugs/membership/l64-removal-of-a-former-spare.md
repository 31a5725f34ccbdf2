# L64: removing a former spare abandons the writes of its successor

**Found by** the independent test of the fix of [C52](c52-removed-spare-count.md). It does not depend on that fix.

**How it shows.** A dead spare was removed, and a new one was added and replaced the cut-off replica. The single coordinator and the primary then returned with disks and bundles from before the removal, while the new spare was off.
`status` asked for the former spare, and the operator removed it again. The site still waited, but once the new spare started, an exact answer lacked its acknowledged writes.

**Cause.** The removal of an unverified site's spare raises the epoch by 10,000, so that the removed node cannot [impose its epoch](c41-replaced-spare-epoch.md). That also supersedes the epoch of a spare that the old disk does not know.

**Open; no fix was tried.** The removal could be refused while a report names an unknown node.

**Test.** The last assertion of `NodeMoveTest.removalOfAFormerSpareDoesNotEndTheWaitForItsSuccessor` is expected to fail.
