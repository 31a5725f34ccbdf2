# Views that follow one state

## Problem

A second trial as a new user found screens that led to a wrong conclusion. Most had one cause: a value was copied once, when it
should have been a function of the state.

| Copied once | Now a function of |
|---|---|
| The baseline, when **Compare** was ticked | The scope, while the URL has `baseline=auto`. An edit removes that flag, so older links keep their baseline. |
| Filters, which a saved result inherited from the previous view | The saved view, which supplies the fields' defaults. The URL holds only the user's changes, so `?saved=NAME` alone gives the saved rows. |
| Per-site counts, keyed by items and scope | Also the settled answer's cut, and the number of selections |
| An exact answer with a lagging site | Any answer that lacks a site is followed by a request that waits for all, for queries, comparisons and substitutes alike. |

Found on review: a link such as `?saved=NAME&search=` clears a saved search, but the page rewrote its URL before the saved view had
arrived, and dropped the empty parameter as a default. Parameters are now kept until the defaults are known.

Counts that waited for an absent site had the other sites' counts from before the wait, under a new time. The page now counts once
more after the wait, and takes the time from `cutAgeMs`.

## An empty baseline

A warning in the console would have left the CLI, Python and HTTP with ratios of infinity, so the server refuses the comparison.

## Reloading after a failover

| Option | Outcome |
|---|---|
| Navigate to the leader when the page's coordinator stops | Ends a running export, and the token would have to cross origins in the URL or in `window.name`. |
| A service worker that redirects a failed navigation | Chosen. |

The first browser test failed: Chromium refuses a service worker if a certificate error was merely ignored. In that case the page
says that a reload would fail, and offers a button.

## Searches in saved results

A saved result applies its filter again whenever it is opened. Ignoring accents would have added rows to results that were already
saved, so a stored filter says whether its search is normalized.

## Layout

At 1280×800 the plot of rules pushed every row out of view, so it is now below the table. Scrolling the whole card of counts into view
moved the table under the pointer by 50 px; only its chart is scrolled to.
