# The test's operator accepted a lost addition, and its history did not record that

`MembershipFaultsTest` failed for seed 1 with `NO_OMITTED_SITE`: two answers lacked site-002. It looked like a wrong answer, and the first guess was
a race between a pending retirement and a repeated addition. The trace shows another cause.

| Simulated time, s | Event |
|---|---|
| About 150 | `add-site site-002` is confirmed, and an answer at 153.2 includes the site |
| 153.29 | The single coordinator starts from a disk on which site-002 is retired |
| 153.33 | The sites' marks have revealed the loss, and queries are refused. The test's operator accepts the state, as `confirm-cut` does. |
| 187 | Two answers lack site-002 |

No answer left between the restore and the acceptance, so the product kept its promise. The operator skipped the first step of
[the procedure](../../../docs/coordinators.md#lost-changes), to repeat what is missing. The test assumed that the configuration repeats every lost
addition, which holds only for a site that was never retired.

The history now allows the site's absence from the moment of such an acceptance, and only if the accepted membership lacks the site. An answer without it
before that moment still fails. The seeds, the workload and the timing are unchanged: the check reads the membership without an event.

`ClusterScenario` had the same gap, which seed 910 of `everyPromiseHoldsThroughRetirementsReplacementsAndARestore` showed: the old disk started at 152.66 s, queries were
refused, the operator accepted at 152.75 s, and the first answer without the site left at 152.96 s. That scenario now records the acceptance in the same way.

## Strict again in 0.6.0

That reading was too kind to the product: its refusal named no lost change, so no operator could know what to repeat ([W592](../coordinators/w590-confirm-cut-made-two-statements.md)). Both tests again allow no absence after an acceptance.
Their operator never accepts the loss of an addition, and repeats `add-site` only when the coordinator's refusal names the sites.
