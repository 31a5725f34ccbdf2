# Marks, leadership ids and settings that a site replicates like a write

## Problem

Only the sites can tell that all of the coordinators' disks are old. Their evidence was optional, and each gap had its own patch.

| Gap | Bug |
|---|---|
| A change was confirmed after one node's echo, or after 2 s without any | L14 |
| Scoped queries were answered while the only site with the mark was off | L14 |
| A mark described its state by a checksum and a polynomial of the members, with exemptions for new logs | W132, W86, W95, W104 |
| A rebooted node echoed no leadership id, because one copy's disk proves nothing | O38 |
| Each host's bundle had its own settings, and processes voted on them | L54, S27, S28, O124 |

## Design

The two copies exchange one record in every replication message, and store it before they reconcile. It is no log record: that would take
a sequence at every site for each saved result, and move every cut.

- **Confirmation.** A change waits up to 5 s for a site that takes writes, is logged, and waits up to 10 s until both copies of a site have its mark. Either timeout gives 503.
  A repeated request that finds its change made waits for the mark too. One copy may report for both, since the other's uplink may be down.
- **Who counts.** A site does not confirm its own addition or retirement. So the first lost change is always marked at a member of the old disk, and a leader that
  hears its own members finds it. Sites that it adds later need not delay other scopes.
- **`restore-site`** gets a mark but does not wait for it. Waiting failed a test: the only site may take writes only after a following `replace-node`, and the command cannot be repeated.
- **Merging.** The higher number wins. That is safe because only a serving copy takes a leader's mark, and only if the leader has checked the stored one.
- **What stops answers.** A mark lists the last change that answers depend on. A log that lacks it refuses until `confirm-cut`. A mark that replaces lost ones inherits their lists,
  so the newest disk still answers if only a result was saved meanwhile. Comparing contents is gone, and with it the repair by repetition alone.
- **Settings.** Every mark carries them, so a site needs no second file, and a leader that finds a loss restores them. Leaving them out of backups was wrong: after the loss of every disk, the bundles' first values returned in silence.
  The coordinators' backup has them now. That alone is too late, since a shorter window applies before `restore` runs, so a site's backup has them too.
  The first values are stored only once all marks are heard, from the most cautious of the bundles: release 0.4.0 applied the highest count, and expired only by agreement.

## The fence

Echoing a leadership id from the disk is safe only if both copies stored it. The first design therefore required both for every fence. It failed on paper: one site with a dead copy
would get no answer after an ordinary restart of its coordinator. Keeping the fence of one copy instead lets a cut go backwards, as
[O38](../bugs/coordinators/o38-rebooted-sites-prove-no-disk.md) shows, and the coordinator sees the same in both runs.

The fence protects only against a valid witness on another machine, so the cases separate:

| Coordinators | Fence | Why it suffices |
|---|---|---|
| On the machine that the log and the sites last saw | One serving copy of half the sites | The start has replaced that machine's witness. Losing the id leaves an earlier one of the same machine. |
| On another machine | Both copies of most sites | The id survives one lost disk of each site |
| On three machines | One copy of most sites | While they lose one disk at a time, the recovery gate alone keeps every entry |

A rebooted node echoes its id once it has reconciled, because a replaced copy and an old disk would otherwise form a pair.
A single coordinator on a machine without an id is treated like three, which leaves the run of O38 possible there.

## Limits, with their proofs

**Recovery (L14).** A mark has about 50 bytes, and a catalog megabytes. Once every coordinator disk with the content is gone, two runs with different catalogs
leave equal bytes everywhere. Only a backup can separate them.

**Two restarts (O11).** [Two histories](../bugs/coordinators/o11-two-restarted-coordinators.md) leave both disks equal. The sites' marks would reveal the lost catalog, but could not
restore it, while the third disk has it. Going on would turn one old disk into a loss.

**The only site is lost.** No member of an old disk can then record an addition. If that site returned beside such a disk while the new one is off, every byte would equal a run without
the addition, and answers would omit the new site. So `add-site` gets 503 until the lost site takes writes again, if only with empty disks after `restore-site`.

## New waits

| Situation | Remedy in the message |
|---|---|
| A change, including a save, while no site takes writes | Start or replace a copy |
| Scoped queries after a reboot of a single coordinator, with a site off | `confirm-cut` |
| An analyst's saved result while the leader's disk is unproven. An ordinary restart needs half the sites for that, as queries do. | The same |
| A single coordinator has moved, and half the sites lack a copy | `confirm-cut --former-disks-deleted` |

## Replaced tests

| Test | Change |
|---|---|
| `LostChangesTest` | Where a repeat or an empty log ended a refusal, the test now asserts that it lasts, and ends with `confirm-cut`. `laterChangesHideNoLossFromSitesThatWereOff` asserts that those changes are refused. |
| `ClusterScenario`, `CoordinatorScenario`, `MembershipFaultsTest` | After each step, an operator accepts the changes that a single coordinator has lost, and a refusal without a lost disk fails the test. Its configuration used to end that refusal. |
| `MembershipSimulationTest` | Two cases relied on a spare that had not yet fetched a write, and now cut its links first. A lost addition needs `confirm-cut`. |
| `MembershipCommandsTest`, `UpgradeTest`, `SaveCommandTest` | A lost addition and a restored backup need `confirm-cut`. A second site runs while the first one is off. |
| `SecuredFailoverTest` | One of the two stopped sites starts before the coordinators' backup is restored |
| `UnwitnessedLossTest`, the retirement | The same faults. It asserts that the retirement is not confirmed. |
| `MonotonicCutTest.uncertainSiteDelaysOnlyTheScopesThatHaveIt` | Split into an unheard site, which delays every scope, and an added one, which does not |
| `MonotonicCutTest.oldDiskOfTheOnlyCopyThatHeardALeaderDoesNotProveAFormerHost` | The moved coordinator now refuses its query, and the test asserts that. The history check is unchanged. |
| `OutdatedSettingsTest`, `OutdatedBundleTest` | The same outdated bundles. Rolling restarts became the command, and suspensions and 503s became right results. |
| `UnmarkedLogTest`, `ChangeWitnessesTest` | The first settings, and not a publication, mark an earlier release's log |

`ChangeMarkFaultsTest` draws changes, absent sites, and old and empty disks of copies and of all coordinators. Without the merge between the copies,
17 of its 60 seeds failed. Its first version passed when scoped queries did not wait for unheard sites. It got a step that loses a change which only one site has marked, and then 27 failed.
