# L160: a handover declared its copy lost

**Found** while giving the simulated operator a command for any running node ([T9](../tests/t9-weaker-simulations.md)). That command is only inside the fault model if it never states a loss.

**How it shows.** `replace-node` is run for a running copy, and waits because the spare has not caught up. The pair acknowledges a write that no coordinator hears of. Both machines lose power,
and the other copy returns with an old disk. The site now waits for the first copy, so the open command ends its membership. One disk was lost, the operator stated nothing false, and the write is gone.

**Cause.** Each step was derived from the site's state alone, so a request to move a copy turned into a statement that its machine is lost.

**Fix.** A command that has seen its copy run fails instead. The error is `INVALID_ARGUMENT`, because clients repeat a request after `REPLICA_UNAVAILABLE`, and the repeat would state the loss.
`--with NODE` for the same node is never a handover, and is unchanged.

That first fix left the repeats: after a change of leader, the client's next request met a stopped copy, and was taken as the statement. The request now has the field `handoverOnly`.
The command line sets it once, before its first attempt, if the membership lists the node among the site's `runningCopies`.

**Test.** `MembershipSimulationTest.copyThatCrashesDuringItsHandoverIsNotDeclaredLost` counted 1 basket of 2, without and with a repeat. `ReplaceNodeCommandTest` checks the requests.
