# L42: the order of the host list reset a renamed host's directory

**Found by** the independent test of the operator's tools. 0.3.0 has it too.

**How it showed.** A packed host was renamed, and a new site on it was listed above the existing one. `cluster.json` then had the default parent directory, in which the
process would start empty, and `SiblingDirectories` would see nothing.

**Cause.** The first line that named the host created its process, and only a later line knew which process it took over. An existing site that gains the host as a spare has the same effect,
so handling existing sites first would not suffice.

**Fix.** A first pass over all lines creates the packed processes that take over from a departed host. Its first version also followed a site that moved from a host that stays, as the independent test of the fix showed. A renamed host still gets new ports, which `replace-node` records.

**Cost.** None. **Test.** `ClusterInitTest.renamedPackedHostKeepsItsDirectoryWhicheverLineNamesItFirst`.
