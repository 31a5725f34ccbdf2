# L40: three commands accepted a loss that a running node knew of

**Found by** the independent tests of the core (first row) and of the operator's tools (third row). The second row came from a search for each use of `acceptedLossEpoch`.

| Command | How it showed | What it compared |
|---|---|---|
| Removing a spare, since the fix of [C30](../membership/c30-removed-spare-epoch.md) | Both copies had old disks, and their shared memory knew of a later write. The next exact answer lacked it. | The logs and the leader's position |
| Declaring a copy lost | The same, with one such survivor | The same |
| `restore-site`, also in 0.3.0 | A backup ended with a write that had got 503. A running spare held the acknowledged write of that sequence, which was discarded. | The lengths of the logs |

**Cause.** A copy knew which records it lacked, but no heartbeat said so.

**Fix.** A copy that does not serve reports those sequences, each with the node that knows it. The first command then accepts no loss, the second is refused, and the third is refused while the spare still has that sequence.

| Not chosen | Why |
|---|---|
| Raise `known_sequence` to the missing record | A wiped spare's shared memory would block `restore-site` until a reboot |
| Compare the hashes of the last records | It misses a spare whose log differs and is shorter |
| Leave an uncommitted last record out of a backup | The copy cannot know that it was not acknowledged |

**Cost.** One field in the heartbeats of a stopped site. **Tests.** `LostNodeTest`.
