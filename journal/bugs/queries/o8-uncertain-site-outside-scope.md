# O8: an uncertain site delayed queries of other sites

Found by the independent test of 0.3.0 (`uncertain_site_delays_other_scope`). After a reboot of the coordinator with one site off, a query
of another site got no answer.

The leader took no step for any request while any site was uncertain. But cuts are monotonic site by site, and an answer with `sites` names
only those. A request now proceeds once none of its own sites is uncertain. That holds for queries, watches, counts and the check of small
scopes.

The guard against old disks stays. A site stops being uncertain only after most sites have fenced the disks on former hosts, and its position
is stored with the first publication. So with most sites off, every scope still waits: the leader cannot rule out that another disk has
published more, or will.

There is no cost. Tests: `MonotonicCutTest.uncertainSiteDelaysOnlyTheScopesThatHaveIt`, which failed before, and
`scopeWaitsUntilTheDisksOfFormerHostsAreFenced` for the guard.
