# S21: Back restored the token through an error page

**Found by** the independent test of the operator's tools, in the fix of [S16](s16-token-after-other-page.md).

**How it showed.** As S16, through the error page of a console link of 18 KB.

**Cause.** A page counted as the console by its path.

**Fix.** The console records its history entry when the tab leaves it, and keeps the token only if the tab comes from that entry.

**Cost.** None. **Test.** `sign-out.test.js`.
