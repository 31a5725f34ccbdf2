# S26: a restored or empty list undid revocations at clients

**Found by** the independent test of the operator's tools, in the fixes of S12 and S19. Clients of 0.3.0 read no list.

| How it showed | Cause | Fix |
|---|---|---|
| After an interrupted copy left 0 bytes, the command line sent its token to a revoked server | The JDK reads an empty file as no lists | `ClientTls` refuses it, as nodes and Python do |
| The same after a list of a restored deployment directory replaced the client's | The authority works offline, so it cannot know what its backup lacks | The procedure gives a restored authority a coordinator's list |

The second fix changes only the documents: clients and the authority already read several lists. The finder's script omits the new step, so that case still fails as written.

**Failed attempt.** The procedure first appended each list to the client's file. Its independent test showed that all readers ignored a truncated last list; they now refuse it.
Repeating an interrupted append would leave the truncated list inside the file, so the procedure copies again.

**Cost.** One more step after a restore.

**Tests.** `ClusterInitTest.truncatedRevocationListIsRefusedUntilItsNodeHasRepairedIt` failed first. `restoredAuthorityKeepsTheRevocationsOfANodesList` covers the procedure, and passed before.
