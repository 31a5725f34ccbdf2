# O1: an added spare never took over

**Found by** the independent test of 0.3.0.

**How it showed.** With three coordinators, a host that was appended to a `site` line ran, followed the log and was ready, but replaced no dead copy. `add-site` refused the site.

**Cause.** Only a single coordinator adds nodes from `cluster.json`, and no command added a spare.

**Fix.** `add-site` for a member adds its new nodes as spares, and a node is not ready while the membership lacks it; its problem names the command.

Letting every new leader add the nodes of its file was rejected: coordinators read the file at their start, so an election would bring a removed node back.

**Cost.** A replaced node that has left the membership is no longer ready. **Test.** `NodeMoveTest.addedSpareIsReadyOnceItCanReplaceACopy`.
