# C51: queries hung after the upgrade of a single coordinator

**Found by** the independent test of upgrades. It was a regression of 8cf63795, which marks an upgraded log ([W104](../membership/w104-old-configuration-omits-site.md)); no release has it.

**How it showed.** After an upgrade with a catalog or a group, and before the next write, each exact answer took 2 s. Of overlapping queries, all but the last ran into their timeout.

**Cause.** The first publication carried the mark. If its cut was unchanged, `LocalStateLog` took it for an empty change and dropped it. The publication then waited for the echo of a mark
that no site was sent, and the next one got the same number and displaced its confirmation. The test of 8cf63795 applied the change itself, so it never met the log.

**Fix.** The log writes a change that has only a mark, or only the log's age, which it dropped too. A failure of that write fails no query, and the next publication repeats it.
A publication waits for no echo, because the changes that it marks were confirmed long before. A dropped end of `awaiting_echo` only keeps a doubt, and is unchanged.

**Cost.** None. **Test.** `UnmarkedLogTest`, also with a failing disk.
