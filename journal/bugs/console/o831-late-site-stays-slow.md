# O831: the console kept calling an unreachable site slow

**Found by** a developer, when `outages.test.js` failed after [converged answers for late sites](../../decisions/late-sites.md) were added.

**Cause.** The page repeats a request once one of its absent sites is reachable. A site that was late in the answer, and unreachable at the next poll of the status, was never asked about again until it returned.
The bounds stayed true. The code was the same in 0.5.0, where only an exact answer, or one with another unreachable site, could name a late site.

**Fix.** An answer with a late site is always requested again, with the usual backoff.

**Test.** "names a late site as unreachable if it has become so before the next poll" in `outages.test.js`. It fails without the fix.
