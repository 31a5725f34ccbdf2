# O26: a site that was down delayed the others in loads without ids

**Found** by the independent test of loading, in the changes for 0.4.0. With one of three site processes paused, the healthy sites had only one of two concurrent loads after 25 s, and nothing of a spread load. 0.3.0 needed 5 s.

## Concurrent loads: fixed

**Cause.** A site that had [refused an outdated plan](w20-concurrent-loads.md) was planned again only after all uploads had ended, including 60 s of retries.

**Fix.** The uploads run in the background. Every second, the sites that have refused their plan are planned again together. A site that has missed one comparison is not
asked for the next, unless it is loaded by it.

| Failed or not chosen | Why |
|---|---|
| Only sites that miss the comparison run in the background (built first) | A site with a paused replica lists its batches at once, and hangs in the upload |
| Each site plans again by itself | A renamed file with 50 baskets a site is recognized only by the listings of several sites |

## `--spread`: open

A spread load without ids writes an empty conditional batch to every site before it sends baskets. Skipping a site is unsafe: another load that reaches it can still
write there the baskets that this one gives to the healthy sites. A majority would suffice while no other spread load is listed, but one paused process of three stops
the writes of two thirds of the sites, so it would not help here. The right answer wins, and the manual states the wait. The load inserts nothing, and a repeat completes it.

That empty batch had the input's last date, so one date outside the window refused the whole load, while a load without `--spread` inserts the other dates. It now falls back to
the day of arrival. It does not always use that day, because an undated write is refused while the clocks disagree.

**Tests.** `IngestCommandTest.outdatedSiteIsPlannedAgainWhileAnotherIsDown` and `spreadLoadInsertsItsOtherDatesIfTheLastIsOutsideTheWindow`.
