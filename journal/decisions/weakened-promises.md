# The promises that 0.5.0 had weakened

The independent list of promises compared 0.5.0 with 0.3.0 and 0.4.0. This sorts its findings by what 0.6.0 does. I read the code and the earlier proofs; the last table had no attempt.

## Restored

| Promise | Now |
|---|---|
| P17: an expiry removes no receipt that another batch has brought | A skipped load is stored with its ids, and [with its voids](../bugs/loading/l950-effects-of-repeats-and-refusals.md). Only an exact repeat of an unnamed load is not. |
| P20: nothing expires early after a clock jump | [Running clocks](running-clocks.md) |
| P33: `unlistedUpperBound` does not rise at one cut | [O361](../bugs/results/o361-unlisted-bound.md) |
| P74: a reload under another date is refused | For 20 or more baskets without ids ([equal inputs](equal-inputs.md)). Fewer cannot be told from other sales. |

## Forbidden by a right answer

| Promise | Why the earlier one was wrong |
|---|---|
| P12: equal baskets are a duplicate | A repeat with another date or `replace` was acknowledged, and had no effect |
| P18: either copy lists every committed operation | A copy that is cut off cannot know of later ones. `current=true` asks the primary. |
| P39, P49: one running copy of three machines answers exactly | The other two may have taken writes. [The model](replacing-a-machine.md) found 2,872 violations with that rule. |
| P44: a new machine needs no command, and a power loss waits for no spare | An empty disk may stand for a machine that still runs, and the spare may hold the last writes ([proofs](replacing-a-machine.md#limits)) |
| P55: a result lasts 60 s at every coordinator | [O69](../bugs/results/o69-partitioned-owner.md) |
| P60, P67: a change is confirmed after 2 s without any site | A lost disk then undid it in silence ([L14](../bugs/coordinators/l14-lost-coordinator-disks.md)) |
| P68, P80: unknown columns and dates are guessed | Each guess miscounted some ordinary file ([schema](schema-decides-reading.md)) |
| P73: a site that is down only delays the others | Either the others wait for it without end, or its refusal comes after their load |
| P75, P76: input is matched by content, and every input has a source | Equal baskets may be other sales, and a path may hold another night's ([partitions](loading-by-partition.md)) |
| P85: old backups restore without an option | They do not record their end, so a truncated one looks whole |
| P95: a coordinator with corrupt state starts empty, and repeating a change ends the refusal | Both hid a loss ([marks](replicated-marks.md)) |
| Two restarted coordinators answer without the third | [O11](../bugs/coordinators/o11-two-restarted-coordinators.md), after a reboot |

## Not restored, although it could be

| Promise | What it would take |
|---|---|
| P10, P40: an exact answer beside most sites that are slow | A follower as a second observer ([C47](../bugs/queries/c47-most-sites-slow.md)). A converged answer comes meanwhile. |
| P48, P58: after the single coordinator reboots, a scope without the absent site is answered | That site may have the only mark of a lost change. Each change would have to wait for most sites, so none could be made during a wide outage. |
| P39: the survivor of three machines serves bounds | Its counts are true at its own sequence, so it could be a lagging site. Probes would need a state for "may be outdated". |
| Two coordinator processes restart without a reboot, while the third is down | Their promises in shared memory (O11) |
| A takeover within 5 s on disks with syncs of over 130 ms | Fewer than its [36 serial syncs](rolling-upgrades.md#long-pauses) |

Not examined: the details of P50, P87 and P92 that the manual no longer states, P67's saves with `include`, P91 and P107.
