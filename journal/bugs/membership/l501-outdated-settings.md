# L501, O502, L503, O96: a site acted on outdated settings, or on a membership that had ended

| Id | Found by | How it showed |
|---|---|---|
| L501 | The independent test of the open leads | A retired site kept running while the window rose from 10 to 90 days. It expired by 10 days, and purged three dates for good. A member that is cut off from the leader had the same fault. |
| O502 | The independent test of the operator's tools | An added site refused a date with 422 by the window of its bundle, for the 0.1 s until it stored the leader's settings |
| L503 | The same | In an upgrade from 0.4.0, the first settings omitted the longer window of a site that reported late, which then expired its baskets |
| O96 | The same, for 0.4.0; [then taken for no bug](o96-retired-site-accepts-writes.md) | A retired site acknowledged writes that no answer had |

**Cause.** Any stored settings counted as confirmed for ever, and only expiry asked for even that. Settings travelled in assignments, which a retired site did not get, although it got the leader's time.

**Fix.**
- The leader's announcement, every 5 s, has the settings if it knows that no site holds later ones. `isWindowConfirmed` means that such an announcement of the last minute equals the site's settings. Expiry, purge and each final refusal of a date need that.
  A leader of 0.5.0 announces none, and confirms the stored ones.
- A node without a stored mark takes the settings from its last assignment, which precedes its first epoch.
- A retired site gets the coordinators' marks, with a flag. The mark was already stored, ordered, merged between the copies and repaired by the leader, so a restart, a failover, an old disk and `add-site` needed no code.
- A node whose baskets predate its first settings stores no mark whose first settings would expire or disclose more than its configuration. It reports that, and the leader logs the merged values. After an administrator's change, nothing is merged.
- The first settings also include the followers' bundles, which no leader had read.

My first version waited for the next periodic check after a confirmation had lapsed. An independent script that advances all monotonic clocks once a second then never saw a purge, because each check ran just before the leader's announcement. A renewed confirmation now repeats the check.

**Rejected.**
- A file for the retirement. A node that was off during `add-site` would refuse writes until it next heard a leader.
- Expiring by the settings and the time of one announcement, without a lifetime. That is safe for an expiry, but a site that is cut off would still purge what a longer window should have saved.
- A 503 for every date outside an unconfirmed window, which I landed first. The independent test of the fixes showed that one such file then blocked the whole feed of a site without a leader. An old date is now accepted, and 503 remains for a minute after a start or a change.
  A date after tomorrow, or a load without one, still gets 422 by the last known settings: it would never expire, and only the removal of the window could make it valid.
- A final status for a retired site. A till would drop its batch, although the site may be added again.
- Merging the configuration of every site that reports one. A new site from a bundle without a window would switch the cluster's window off.

**Cost.** A site without a leader expires nothing after a minute, and accepts a date before its window. The announcement has about 40 more bytes.

**Limit.** The first settings omit the bundle of a coordinator that is off when they are stored. `status` warns of the difference once it leads.

**Tests.** `ConfirmedSettingsTest`. Its cases for the four bugs, a changed zone, a removed window and a restart before `add-site` failed on 0.5.0's code. The independent script of L501 writes to the retired site, which is now refused;
`retiredSiteExpiresNothingByAFormerWindow` has its retirement, and `siteWithoutALeaderTakesWritesButNeitherExpiresNorRefusesAnOldDate` its twelve days of writes.
