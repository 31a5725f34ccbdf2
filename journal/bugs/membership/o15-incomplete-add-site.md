# O15: a concurrent or interrupted `add-site` blocked exact answers

**Found by** the independent test of 0.3.0.

**How it showed.** Two `add-site` commands gave both sites the same ports, and one overwrote the other's `cluster.json`. After Ctrl-C, a repeat exited with 0 and started nothing.

**Cause.** The file had no lock, and a command acted on the difference between the file's old and new content, which a repeat finds empty.

**Fix.** A local command holds `cluster.lock` until it has saved the file, but not while it waits for readiness, so a site that never starts can still be retired. It first
reads the membership, which decides: nodes that an interrupted command has logged keep their ports, and no other site gets them. It then starts whichever of its processes do not run.

| Place | State |
|---|---|
| `add-site`, interrupted before the file is saved or before the processes are ready | A repeat completes it |
| `replace-node --with NEW`, likewise | A repeat takes the logged ports and starts `NEW` |
| `retire-site` | A repeat already completed it; it now takes the lock |
| `cluster start` with new settings, `cluster init` | Take the lock |

**Cost.** One more request for each local command. **Test.** `MembershipCommandsTest.concurrentAndRepeatedCommandsKeepTheFileAndTheProcessesComplete`.
