# Deferred excess changes

## Problem

An expiry lowers a site's counts and its quota by 1%, which moves 350,000 of an average site's 2.7M deep excesses, none of them up by more than one rounding step.
An earlier estimate of 570,000 gave 24 core-seconds for 600 sites, mostly cache misses in the excess table, and a snapshot waits behind all of them. In a multiplied expiry that was 68% of the workers' time.
A quota that rises by 1 during the day moves an eighth of all excesses at once.

## Options

| Option | Verdict |
|---|---|
| Keep the old quota of a site whose range is a pure expiry, and apply its changes before its next reply | At 150 times real time that reply comes within 4 s, and many ranges include an insert |
| Add the increases at once, and defer the decreases | Sound without any margin, but nearly half of the changes are increases |
| Round excesses to a quarter of the quota | Half the changes, for [6% larger plans](alpha-and-headroom.md) at all times, and stored vectors would be invalid |
| Add the changes of 64 sites page by page | An estimated 7 core-seconds, most of them decoding. Still 2 s for the deep tier. |
| Prefetch the pages' lengths in a pass before their slots | No gain within the noise: 31, 34 and 28 ms for an expiry in a table of 43M entries before, and 35, 36 and 25 ms after. Decoding is 5 of those. |
| Defer a whole reply, and add its highest increase to every candidate's bound meanwhile | Chosen |

## Why it is sound

The true excess sum of a candidate is its sum in the table plus its changes in the deferred replies, each of which is at most that reply's highest increase. That holds for any
order of replies, and with inserts in between. An earlier attempt deferred later replies under the old quota without such a margin, and 626 of 200,000 bounds were unsound.

The site names the highest increase, so the leader decodes nothing. A reply is deferred only if that is at most an eighth of the quota, which one rounding step is. With all sites
deferred, the bound therefore rises by about 6% of the tier's support, within the 13% between floor and support.

Only refreshes at the newest version are deferred, so their keys are tracked by no site, and the [residuals](absent-bounds-from-sums.md) stay exact. Everything is added before a
step is started, before a decision that depends on it, and before the sums are copied. If the margin makes an answer inexact, the query asks for a step and waits for all of them, so a tier that is not deep [defers only while its bound has room](slow-site-work.md).
The statistics omit the margin, so that it starts no growth by itself. A checkpoint waits for the queue. Followers add each reply at once.

## Cost

The work is the same. It starts after 3 s, in rounds behind the tier's other operations, at 20 replies a second or as fast as one worker adds them.

At first a round had one reply. On a saturated leader each round waited seconds in the queue, so most of the expiry was still deferred when a launch needed a step a minute later. By the profile,
that flush took about 45 core-seconds, and deep queries waited 22 s or timed out. A round now has a reply for each 50 ms of the previous one, up to 32. A step within 30 s of an expiry still waits for the rest.

## Not built

The changes still cross the link: 380 KB, or 1.5 s at 2 Mbit/s, so a deep query within about 3 s of such a site's expiry has it lag.

| Design | Why not yet |
|---|---|
| A doubled quota on slow links, which leaves a thirteenth of the excesses | The quota would depend on the site, in plans, stored states and absent bounds. By my estimate it saves one or two of a day's 5,000 queries from waiting over 2 s. |
| A quota that rises block by block of the plan | It would spread the daily rise over all commits, but not the expiry |

## Tests

`DeferredExcessesTest` raises a pair to the threshold only by deferred changes, and misses it if the margin is 0. Its seeded runs add expiries, absent sites and failovers.

## Large expiries

0.6.0 also defers the rise that a falling quota causes, and adds a reply on each worker in a round. [The order of the tiers](tier-urgency.md#queues) has the figures.
