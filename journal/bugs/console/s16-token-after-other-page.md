# S16: Back restored the token through a page without the console

**Found by** the independent test of the clients, in the fix of [S9](s9-console-sign-out.md).

**How it showed.** Sign in at one coordinator, open its `/health/ready`, sign in and out at another, and go back twice: the first console still had the token.

**Cause.** The tab left and entered the origin through a page without the console's script, so each navigation that the console saw stayed within its origin.

**Fix.** The token lasts only from one page of the console to the next.

**Cost.** Opening an API page in the console's tab needs a new sign-in.

**Test.** `sign-out.test.js`. The finder's script also passes with the back/forward cache on.
