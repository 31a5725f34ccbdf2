# T7: a console test assumed which node is the spare

**Found by** a run of `.ci/run` on a loaded machine.

**How it showed.** The first test of `outages.test.js` waited for `north-spare` to be idle, but that node had replaced `north-replica`.

**Cause.** The preceding tests pause all three nodes of that site for longer than 3 s. If the leader hears one copy last when they resume, it rightly replaces that copy.

**Fix.** The test reads the idle node from the status, requires two serving copies, and then asserts the same texts.
