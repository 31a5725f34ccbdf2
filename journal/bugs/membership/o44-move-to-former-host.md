# O44: a node that moves to a removed spare's host gets the spare's id (open)

**Found by** the independent test of the operator's tools, in the fix of [L25](l25-returning-hosts.md).

**How it shows.** `site north A B C` becomes `A B`, and later `C B`. C gets `north-spare` back and `north-primary` leaves `cluster.json`, so
`replace-node north north-primary --with north-primary` exits with 2. `--with north-spare` works and loses no basket.

**Cause.** `DeploymentLayout.assignIds` gives a returning host its former id before it uses the ids of departed hosts.

**Failed attempt.** Restoring a former id only if the line grows, or still has that id, kept `north-primary`. But the same three lists also describe a correction: C was removed
by mistake instead of A, and still runs with its data. The attempt gave that node another id and an empty directory, which is L25 again
(`ClusterInitTest.hostThatWasRemovedByMistakeGetsItsFormerProcess` failed). Only the membership tells the two apart, and `cluster init` works offline.

**Test.** `ClusterInitTest.nodeThatMovesToTheHostOfARemovedSpareKeepsItsId` is expected to fail.
