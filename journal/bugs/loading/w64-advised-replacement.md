# W64: the advised `--replace-dates` counted a directory twice after the upgrade

**Found** by the third independent test of the clients, as a regression from 0.3.0. That release loaded a `date=` directory without ids each night. After the upgrade the command was refused, and the advised
`--replace-dates` gave 750 baskets for 450.

**Cause.** The earlier baskets are stored under their day of arrival, which the replacement does not cover. All conflicts shared one advice, and a replacement was compared with no stored batch.

**Fix.** The refusal of a repeat at another site or date no longer advises `--replace-dates`, and names `--date-column none` if directories state the dates. A replacement by such input is refused
if it contains batches that an earlier release has stored at other dates.

A replacement by only a part of such a batch shares no hash with it; the [lookup of overlaps](../../decisions/overlap-lookup.md) refuses that.
[W68](w68-replacement-of-undated-file.md) extended the comparison to the batches of this release.

**Cost.** Such a replacement lists the batches of its sites, and one that is down delays the others by up to 5 s.

**Tests.** `IngestCommandTest.replacementOfDatesThatAnEarlierReleaseHasIgnoredIsRefused` and `replacementByAPartOfAnEarlierBatchIsRefused`.
