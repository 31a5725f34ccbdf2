# O851: a follower with a short disk never caught up

**Found by** the developer of the reply log's limits, by reading.

**How it showed.** In the simulation, a follower returned after 20 s with a disk of 1.25 times the log. It never became ready.

**Cause.** A follower deletes a file only after it has copied the records that replace it. Those did not fit beside the old ones.

**Fix.** At the reserve, a follower that has nothing else to delete drops all that the leader has deleted, and loads its tiers again once it is current.

**Cost.** Until then it lacks some vectors. If it is elected meanwhile, it first fetches from a peer.

**Test.** `ReplyLogSizeTest.returningFollowerWithAShortDiskCatchesUp`.
