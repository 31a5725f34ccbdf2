# O30: the second lost spare of a site could not be removed

**Found by** the independent test of the operator's tools, in the fix of [O16](o16-replace-node.md).

**How it showed.** `cluster init` gives each new spare of a site the same id. After the second loss, `replace-node SITE SPARE` succeeded and changed nothing, and `add-site` for the
next spare failed and advised that command.

**Cause.** A command counted as a repeat if any line of the membership log had replaced or removed that id.

**Fix.** Lines before the node's last addition no longer count. The line of an addition now names its spares: resetting all nodes at any addition would have let a repeat remove an
unrelated former copy. A dead former copy still stays until the site waits for it; the command now says so, and the refusal of `add-site` names the move that reuses its id.

**Cost.** None. **Test.** `NodeMoveTest.spareThatIsAddedAgainCanBeRemovedAgain`.
