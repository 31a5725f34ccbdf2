# O81: four faults of the operator's commands

**Found by** the independent test of the operator's tools. The third came with the fix of [O47](../loading/o47-partial-expiry.md), and 0.3.0 has the others.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After two concurrent `issue-token` commands, `--keep-newest` revoked the token in the file (4 of 25 pairs) | `issued.tsv` and the file were written in different orders | Credential commands take the deployment's lock | `ClusterInitTest.credentialCommandLocksTheDeployment` |
| The repeat of an interrupted first `cluster init` printed a Java exception | `authority/` existed without `cluster.json` | A refusal with the remedy. Deleting the directory would destroy the key of a deployment that has only lost that file. | `ClusterInitTest.authorityWithoutAClusterFileIsRefusedWithItsRemedy` |
| The undo that a failed `expire` advised restored nothing | A repeat of an expired batch id is a duplicate | For batch ids, the advice is to use new ones | `LateRequestTest.refusalAfterTheCheckReportsTheExpiredBatches` |
| A saved result without an intact file failed the coordinators' backup, and the message advised only a restore | A backup must have every document | The message also advises deleting it. The backup still fails until then. | None: one message |

**Cost.** None.
