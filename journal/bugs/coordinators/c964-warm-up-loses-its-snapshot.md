# C964: a garbage collection during the warm-up halted a coordinator

**Found by** the independent history of 0.6.0, once and without any fault. With a full collection every few milliseconds, 2 of 4 coordinators logged it.

**How it showed.** About 20 s after its start, the coordinator ended with a `NullPointerException` in `DeliveryWarmUp`.

**Cause.** A sorted result holds its snapshot only weakly, and the warm-up had no other use for it after its first step. A real download accepts a missing snapshot; the warm-up required it.

**Fix.** The warm-up keeps the snapshot reachable until each round ends.

**Test.** None shows it. I ran the warm-up beside a collection every 5 ms, and that passed without the fix too, so I dropped that test. `ResultStoreTest.warmUpDeliversItsResults` only runs the code.
