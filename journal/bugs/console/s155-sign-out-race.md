# S155: a refused request undid the sign-out's removal of the question

**Found by** `outages.test.js`, which failed now and then.

**How it showed.** After **Sign out**, the address still had the question, and the dialog said "The token was refused".

**Cause.** The sign-out clears the token and starts a navigation, but the old page runs until the new one commits. A poll in that time had no token
and got 401. `promptForToken` then started a second navigation, which keeps the question, and that cancelled the first.

**Fix.** A page starts at most one such navigation.

**Cost.** None. **Test.** `sign-out.test.js`: "leaves no question in the address if a request is refused during the sign-out". It calls `promptForToken` in the task of the click, and failed before the fix.
