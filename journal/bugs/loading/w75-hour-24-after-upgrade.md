# W75: receipts at 24:00 counted twice after the upgrade

**Found by** the independent test of the clients, in the fix of [W11](../readers/w11-python-frames.md).

**How it showed.** With `--day-start 04:00`, 0.3.0 stored `2026-03-03 24:00` under March 2. An overlapping export then stored it under March 3 too: 305 baskets for 300.

**Cause.** The check of [W7](w7-upgrade-counts-again.md) looked for an earlier release's receipts only under later dates.

**Fix.** The reader reports whether `--day-start` or `--time-zone` applied to a time of 24:00. `ingest` then also looks under the previous date, and refuses equal receipts.

**Not chosen.** Looking there for every input, which W7 tried: it refused the first night after the upgrade at a site with restarting numbers.

**Cost.** One more lookup for such input. As in W7, `--replace-dates` and Python look at no other date; the changelog has the repair.

**Test.** `IngestCommandTest.receiptsAtHour24ThatAnEarlierReleaseDatedADayEarlierAreRefused`.
