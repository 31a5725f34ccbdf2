# O200: a coordinator without votes restarted its Raft server every few seconds

**Found by** the [independent check](../../measurements/fault-check.md#at-a7face9c), as two unexplained restarts while one link between coordinators was blocked.

**How it showed.** A follower that did not hear the leader for 4 s reported `the Raft server has failed and is restarting`. The new server then needed both peers before it could vote.
With the link still blocked, the loss of the leader would have left the other two without a majority for 30 s. No answer was wrong.

**Cause.** Ratis never starts another election after a candidate has failed to store its term, so a candidate that requests no vote for 4 s is restarted. The flag for a requested vote was never set,
and thus every candidate counted as stalled.

**Fix.** `RaftTransport.requestVote` sets the flag.

**Test.** `FailoverTest.candidateWithoutVotesDoesNotRestartItsServer`.
