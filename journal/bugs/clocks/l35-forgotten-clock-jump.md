# L35: rebooted copies forgot a jump of their clocks

**Found by** the independent test of the clients, as a regression of [O42](l27-reboot-during-clock-jump.md).

**How it showed.** Both copies' clocks jumped 20 days, and expiry was suspended. They rebooted, the coordinator's clock followed the same time server meanwhile, and all 700 baskets expired.

**Cause.** O42's fix stored no jump while the coordinator's clock was right, on the wrong guess that such a jump cannot pass for a shutdown.

**Fix.** Each copy stores every jump, as in 0.3.0. That undoes the fix of O42, which only suspends expiry.

**A wrong first version** kept O42's rule for the replica. The next independent test replaced the primary, and the promoted replica expired the window. Storing the replica's jump
without sending it to the primary was rejected too: a primary with an empty disk needs it.

**A second cause.** With that fix, the script's control failed once in seven runs, on a loaded machine. A simulation then showed a way: if the coordinator's time arrives between the last
accepted reading and the jump, the reading is unconfirmed and nothing is stored. A jump now also compares that reading with the coordinator's clock. The failed run left no evidence that this was its cause.

**Cost.** A site that is shut down for over a day while one of its clocks is wrong needs `clock/confirm`.

**Test.** `AutomaticWindowTest.jumpThatTheCoordinatorFollowsDuringARebootExpiresNothing` has one case for each cause, and one without the primary's disk.
