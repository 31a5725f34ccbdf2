# C16: three console tabs hang while a site is down

**Found by** the independent test of 0.3.0. Each tab showed "No connection to the cluster", although the coordinator was healthy.

**Cause.** A browser has six HTTP/1.1 connections to an origin, for all its tabs. Each tab waited for the absent site inside two requests: the
stream of its query, comparison or substitutes, and the counts of its selected itemset. Three tabs left none for the status poll.

| Request that waited for a site | Now |
|---|---|
| The first query | Ends at the converged answer (`stopWhenConverged`) |
| The second query, comparison or search for substitutes | Is sent when the status poll shows that an absent site has returned |
| The counts of an itemset | The same |
| Either, if a site stops during it | Is aborted at the next poll, and repeated without waiting |
| Counts for suggestions | Never waited |

`catch-up.js` has that loop once. A reply that lacks the same sites as the last is dropped, so the table does not restart, and the next attempt
backs off, up to 20 s. The same loop fixes two cases of W25, in which one of two absent sites returned unnoticed.

Rejected: a short `timeoutMs` would cancel long counting again and again, and still hold the connections most of the time. Sharing one request among
tabs would share a token among them.

**Cost.** The exact answer follows a site's return up to one poll (2 s) later, and is at a new cut. A hidden tab catches up when it is shown.
Six queries that are all still counting do occupy the six connections, until the first of them ends.

**Test.** console/test/absent-sites.test.js, "serves four tabs while a site is absent".

One existing test, "compares with intervals while a site is absent, beyond the server's timeout", waited for the held request to be sent again
during the outage. There is no such request now. It instead answers the request after the return with `TIMEOUT`, and checks that it is repeated.
Its checks of the page are unchanged. An independent check found the replacement less strict: a server that waits for an absent site sends
`SITE_UNREACHABLE` as the last line of a stream, and no test had that code or that form any more. The test now answers with both errors in turn.

With the new tests, one run of all files took 393 s on a loaded machine, and a command of a system test may take 600 s. `ConsoleTest` now runs the files
that pause or kill processes on a cluster of their own. That also keeps their killed coordinator away from the tests of **Sign out**.
