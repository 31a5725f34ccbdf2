# L54: one primary's old `cluster.json` expired batches of the current window

This describes release 0.4.0. [Replicated marks](../../decisions/replicated-marks.md) have since replaced its mechanism and closed its open cases.

**Found by** the independent test of the operator's procedures. 0.3.0 has it too.

**How it showed.** The window was raised from 30 to 90 days. The primary's machine returned with an older disk, which also held its bundle. Within seconds both copies had expired every batch older
than 30 days, and `status` showed no problem.

**Cause.** The primary used only its own settings. The leader had to agree on the time, but no message had the window.

**Fix.** The leader and the replica send `windowDays` and `timeZone` with their clock readings. The primary expires nothing unless both equal its own, and otherwise reports all three in `status`.

| Rejected | Why |
|---|---|
| Comparing only with the leader | One host may run the leader and a primary, from one bundle |
| Expiring by the majority | The same host is a majority, and an expiry cannot be undone |
| Storing the settings in the coordinators' log | An old file cannot be told from a deliberate change, so a change would need a new command |

## What else an old bundle brings back

| Setting | Effect | Now |
|---|---|---|
| A shorter `windowDays`, or one that was removed | Expiry, and 422 for dates of the current window | Fixed. A date is too old only if it is so in all three windows. |
| A longer `windowDays`, or none | Batches stayed in the answers without a report | `status` reports it |
| `timeZone` | Expiry up to a day early; undated batches got another date | Fixed. Today is the date in two of the three zones. In the first version, its independent test outvoted a correct primary with one host that ran the leader and the replica. The leader now has no vote at a site that shares a host with a coordinator. |
| `sites`, `SITE.retired` | Answers omitted a member | Fixed as [W104](../membership/w104-old-configuration-omits-site.md) |
| `minDisclosedCount` | That coordinator showed analysts counts down to the former value | Partly fixed as [S27](../security/s27-outdated-disclosure.md) |
| `maxResultItemsets` | Another limit for refusals | Harmless |
| `countAhead`, `usualSupport`, `alpha` | Other preparation and quotas, which only the leader chooses | Harmless |

**Cost.** After a deliberate change, a site expires nothing until its two copies and the leader have restarted. One outdated leader suspends expiry at every site. While the primary counts only two zones
and they give different dates, undated batches and receipt lookups get 503. Each reply of a replica has 10 to 40 more bytes.

**Tests.** `OutdatedSettingsTest`.
