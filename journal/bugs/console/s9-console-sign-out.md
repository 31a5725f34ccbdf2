# S9: Back opens a signed-in console after Sign out

**Found by** the independent test of 0.3.0: sign in at two coordinators in one tab, as after a failover, sign out, and go back.

**Cause.** The token is in `sessionStorage`, of which each origin has its own. **Sign out** cleared the page's origin and the leader's. The
origin that the tab had left kept its token. A tab leaves an origin through the service worker's redirect, **Open at the new leader**, the move
from an alias, a link, or the address bar.

## Options

| Option | Why not |
|---|---|
| Redirect through every coordinator at sign-out | The one that matters has stopped, and serves the token's page again when it returns |
| A cookie that marks the sign-out | Is shared between ports, but not between hosts |
| `window.name` | Some browsers clear it between origins, and restore it on Back |
| Drop the token on a Back navigation only | Typing the other coordinator's URL still opens it |

## The fix

A token does not outlive the tab's visit to its origin. `pageswap` removes it when the tab leaves for another origin. For a browser without that
event, or a page that crashed, the next page discards it unless `navigation.activation.from` shows that it came from the same origin. Without the
Navigation API only a reload keeps it. A page that returns from the back/forward cache without its token reloads, so its rows go too.

**Cost.** A tab that visits another site and returns must sign in again. Reloads, Back within the console and failovers need no sign-in, as before.

**Test.** console/test/sign-out.test.js, by Back and by URL; both fail on 0.3.0. The back/forward cache and other browsers than Chromium are
not tested: Playwright turns that cache off.
