# C601, W602, O603 to O605, L606: repeated commands, and evidence that was too old

**Found by** the independent test of these fixes  (C601), and the independent test of operator tools.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| C601 | After a restore and `confirm-state`, a spare returned, and all queries were refused for a loss that had not happened | A spare that was a copy echoes its old mark, and for a while every spare did. An emptied log knows only the last lost one, so an earlier leadership's looked like a new loss. | Marks carry the number of the confirmed loss, and lower numbers count as known |
| W602 | One `restore-site` logged three restores, and the last discarded a position that a client had seen | The client repeats a request whose reply is lost | The command sends the site's `joinedVersion`, and a request for an earlier member changes nothing. Release 0.5.0 ignores the body. |
| O603 | A change that was in effect failed with "nothing was changed" | The client's repeat got that refusal, which spoke for the whole command | It speaks only for its attempt. A new leader cannot know whether an earlier one was confirmed, so the text has no condition. |
| O604 | A repeated handover removed its stopped node as lost | Only the path of an awaited node checked `handoverOnly` | A node without a copy completes the handover |
| O605 | A resumed, cut-off primary confirmed its own outdated backup | One report of `REPLICATING` sufficed | Both copies must serve in the last epoch, unless all nodes answer |
| L606 | By reading: a restored saved result could be confirmed with one copy | A stopped peer's header of the key's earlier value counted | A peer's header must not be older than the leader's |

**Costs.** `restore-site` sends one more request. A backup fails if its machine cannot reach both copies.

**Tests.** `LossAcceptanceTest.formerCopyThatReturnsWithAnEarlierMarkRevealsNoConfirmedLossAgain` (C601), `RepeatedCommandTest` (W602, O603, O604) and `SiteBackupTest` (O605). Those of C601, W602 and O604 fail without their fixes; the other two
were not run on the old code. The independent script of W602 stalls every reply, so it now stops at the command's first request. L606 has no test: the other follower copies the value within milliseconds.
