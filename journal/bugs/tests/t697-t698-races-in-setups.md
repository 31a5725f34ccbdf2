# T697, T698: two tests raced in their setup, and the console lost a click

**Found by** the whole test suite on a machine with a load average near 200.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| T697 | `LostPublicationTest` got sequence 1 in its setup, before any fault | Its query raced with a write that is never acknowledged. A site without a window now stores its clock reading, and that sync let the query win. | It waits for the replica's commit, and asserts that the primary lacks it |
| T698 | `TcpNetworkTest` got another reason for a closed connection | The cluster version rose before the sender had read the peer's hello | A reply completes the handshake first |

The first guess for T697 was a cut that had gone backwards, because the test's two assertions have one message. A bisection and the line number refuted it.

In the same run, `sign-out.test.js` clicked a saved result, and nothing opened. The dialog showed its earlier list until the new one replaced the buttons, so a click could fall between the two.
It now starts empty. That cause is read from the code; the failure was seen once, and has no test of its own.
