# L18: the console deletes a site group, or loses an edit or a save

**Found by** the independent test of 0.3.0, in Chromium with 400 ms of latency.

| Steps | Effect | Cause |
|---|---|---|
| Save a new group, and select another before the reply | The selected group was deleted | `saveGroup` read `editedName` after the request, and took the new selection for the old name of a rename |
| Edit a group that another client changes meanwhile | The other client's sites were dropped | `PUT` replaced the group unconditionally |
| Save an answer that is not yet exact, then reopen the dialog or change the threshold | Nothing was saved, without an error | Reads and writes shared one task runner, which aborts the previous task and clears its error |

## Every place with these causes

| Place | State |
|---|---|
| Site groups: name, sites, original group and administrator token | Read once, at the submit. The token was also read late: closing the dialog between the two requests of a rename cleared it. |
| Site groups: clearing the form after a save | Only if it is as it was submitted |
| Site groups: reopening the dialog aborted a rename between `PUT` and `DELETE` | Writes have their own runner, which aborts nothing |
| Saved results: the name and the view were read after the wait | Read at the submit (`commitView`) |
| Saved results: a deletion aborted a pending save | The same runner for writes |
| Export: the view was read after the catalog's refresh | Read at the click |
| Copy link | Reads after its pickers' lookups, on purpose |

## The fix

`PUT` and `DELETE /v1/site-groups/{name}` take an optional `expectedSites`, and answer 412 if the group has other sites. The check and the
write hold one lock. A group that already has the requested state passes, because the console repeats a request whose reply was lost. The
console sends it with each save, and with the deletion that ends a rename.

A write's error stays until the next write. If its dialog is closed, the page shows it too.

Rejected: comparing in the browser alone leaves a window of one round trip. A document version as the precondition would not let a repeated
request recognize its own write, and does not survive the loss of a disk.

**Cost.** Changes to site groups run one at a time. A rename makes one more read. No stored format changes. A save whose question changes
before the answer is complete still does not happen, but says so.

**Tests.** console/test/concurrent-edits.test.js (all 8 fail on 0.3.0), and `SiteGroupPreconditionTest`.
