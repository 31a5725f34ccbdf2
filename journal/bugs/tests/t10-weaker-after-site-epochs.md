# T10: tests of a site's copies were weaker than in 0.4.0

**Found by** a review of the tests that changed with [site epochs](../../decisions/site-epochs.md).

| Test | It accepted | It now asserts | Product |
|---|---|---|---|
| `ConcurrentProcessesTest.formerPairAnswersNothingAfterARestore` | One query, sent before the former pair had reconnected | For 20 s at a time, that no former copy serves: before and after the leader's restart, and with the current pair paused | Passed |
| `SpareRecoveryTest.divergentSpareStopsTheSiteUntilTheLossIsAccepted` | Any outcome of `restore-site` beside a conflicting log | Its refusal | Failed: O186 |
| `SpareRecoveryTest.restoreIsRefusedWhileTheSparesLogIsDamaged` | A site that replicates with any problem | The refusal, and that no node replicates | Failed: O186 |
| `ReplicationTest.replicaDoesNotAnswerTheCertificateOfAnotherSite` | Any message in the first 20 ms | From before the start, only empty messages | Passed |
| `RecoveryTest.divergentCommittedHistoriesOverwriteNothing` | A running copy that stops in every case | That it serves its own log unless the other has committed more, that writes are refused, and both chain hashes | Passed |
| `FaultHistoryTest` | Only pairs | Every fault at a site with a spare too, with requests to all three nodes | Passed |
| `WeakenedRulesTest` | A surveyed copy that keeps serving | A violation | |

The last weakening gives no stale read within the fault model: whichever disk is lost, another member shows the later generation or commit, and that stops the copy too. So the model checks the rule
itself, as an invariant.

## O186: `restore-site` was logged although it could not take effect

The coordinators discarded the published position and raised `joinedVersion`, while the site stayed stopped beside the damaged or conflicting log. A node that does not serve now reports its last
commit. The command is refused if a node has not read its log, or if the pair's logs end before that commit. Two conflicting logs of equal length are not refused; the site stays stopped and names them.

## O140: `replace-node SITE SPARE --with SPARE` returned early

The node was listed already, so the command had nothing to log. The former machine stayed a member for 10 s, and a copy that restarted meanwhile waited for it. The command now needs a heartbeat
from after its start, and an epoch without the former machine. **Test.** `LostNodeTest.replacementOfASpareUnderItsNameReturnsOnceTheFormerMachineIsNoMember`.
