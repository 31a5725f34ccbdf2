# Accepting a loss is a statement of its own, which names it

## Problem

`confirm-cut` stated that no disk was lost, and, once no site was uncertain, accepted whatever had been lost. The printed restore needed both, and the first was always false there
([W590](../bugs/coordinators/w590-confirm-cut-made-two-statements.md)). The coordinators could not say what was lost, because a [mark](replicated-marks.md) was only an id.

## Design

| Command | Without its option | Its option |
|---|---|---|
| `confirm-cut` | States that no disk was lost. Refused if the coordinators know better, and a site is absent. | Names the sites that may go backwards |
| `confirm-state` | Ends a refusal if the state equals the lost one | Names the parts that are given up |

Each mark has a CRC32C of six parts of the state. While the loss notice exists, each new mark also carries the checksums of the latest lost mark, and those that that one carried. So the comparison survives restarts, failovers and a
second loss, without a new field in the coordinators' log. Release 0.5.0 stores the fields without reading them.
If two lost marks are provably of different forks, both are compared ([L800](../bugs/coordinators/l800-forked-marks.md)).

## Options

| Option | Verdict |
|---|---|
| Equal checksums end the refusal by themselves | Release 0.4.0 compared contents for that, and each exemption became a bug. Here a wrong comparison can only misname a part, and the operator still decides. |
| Name only the running sites that are no members | Misses an added site that is off, and every lost retirement |
| A mark lists the sites, or the replaced machines | Every heartbeat has the mark, so 600 sites would each send kilobytes |
| The backup has the published cut | It is only a lower bound, so answers must still wait for an absent site |
| `confirm-state` works while a site is uncertain | Answers would still wait, and a later `confirm-cut` would no longer know that it is false |
| Changing the settings waits for no site either | An absent site's later values would undo a confirmed change. `restore` needs that only if the running sites have lost the settings too. |

A confirmation covers the ancestors of the lost marks, and no other fork, whose sites `confirm-cut` may have skipped. Without the ancestors, a spare that returned with an older mark stopped all queries again
([C601](../bugs/coordinators/c601-repeats-and-late-evidence.md)).

A lost `replace-node` cannot be repeated, so that part is named only while it matters: a pair that takes writes shows its own epoch, which the leader logs.
At first its loss always stopped answers. `RemovedSpareTest` then failed, because a removed spare that returned with such a mark stopped a healthy cluster.
