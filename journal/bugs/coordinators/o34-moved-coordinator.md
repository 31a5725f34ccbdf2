# O34: a moved coordinator stayed unready until its peers restarted

**Found by** one observation in this round, and reproduced with 0.3.0.

**How it showed.** An operator who restarts the nodes in turn waits for each to be ready. Started first, the moved coordinator never was, and did not say why.

**Cause.** Coordinators read their peers' addresses at the start. The other two poll the former address, find it dead, and promise each other to ignore that coordinator. It is ready once both
have restarted. The first guess, a promise that is never released, was wrong: in the order peer, peer, moved coordinator, each step becomes ready.

**Fix.** The manual gives that order, and `/health/ready` names the peers that answer polls but send none. Taking an address from an incoming connection was rejected, because a former host could claim it back.

**Cost.** None. **Test.** `RecoveryGateTest.movedCoordinatorNamesThePeersThatPollItsFormerAddress`.
