# L17: ids and directories followed the order of the host list

**Found by** the independent test of 0.3.0.

**How it showed.** The coordinators' line changed from `A B C` to `B C D`, as one would write the move of A. All three processes got
another id, and thus another, empty data directory. They were ready, without the catalog, the groups and the saved results. With the two hosts of a
`site` line swapped, both copies started empty and advised `replace-node`, which succeeded: a sequence was acknowledged twice, and an exact answer lacked 100 baskets.

**Cause.** `DeploymentLayout` derived an id from the host's index, and the directory from the id. Separately, a move only required that the other copy ran.

| Place | State |
|---|---|
| Coordinators, aggregators, copies and spares of a host list | A host keeps its process at any index. A new host takes the id of one that left. |
| Removal of a host from the middle of a line, and 3 coordinators to 1 | The others keep their ids |
| Packed sites: the ids follow the hosts, but the roles of epoch 0 followed the order | The order is kept. Packing is now recognised by the id `sites-HOST`, because the first id need not be `SITE-primary` any more. |
| A site that leaves the list and returns in another order, or with other options | `former-sites.json` remembers it (bug-o2-readded-site.md) |
| At epoch 0, a node took its role from its own `cluster.json`, so a changed file made another node the replica without a new epoch | A node stores the coordinator's assignment if it names other copies. It still takes the addresses from its own file. |
| A move onto an empty disk beside an empty copy | Refused, unless a spare has a log or `restore-site` has just accepted the loss |
| A former host that receives the new `cluster.json` believes that it has the new address, and could be a second primary | The independent test of the operator's tools showed it with a host that stays as a spare; that host now keeps its process. Any other keeps its old key, and a process now refuses a certificate for another host |
| `cluster start` | Never renumbers; `checkOptions` refuses another layout |

**Options.** Refusing a reordered list would have been shorter, but `B C D` is the natural way to write the move. A plain refusal of every move between
empty disks would block a new site whose host name was mistyped, which no node can tell from two wiped disks; hence the way out through `restore-site`.

**Not covered.** A list that replaces all three coordinator hosts at once still gives three empty disks unless the directories are brought along: `cluster init`
cannot see the hosts. A whole bundle, with its key, that runs on two machines is one node to the cluster.

**Cost.** A changed order no longer changes roles; `replace-node` does.

**Tests.** `ClusterInitTest`: `hostsKeepTheirProcessesInAnyOrder`, `removalOfAHostRenamesNoOtherProcess`, `packedHostsKeepTheirRolesInAnyOrder`,
`formerHostCannotRunAMovedNodeWithTheNewClusterFile`. `NodeMoveTest`: `bothCopiesMoveToEmptyDisksOnlyAfterTheLossIsAccepted`, `changedConfigurationGivesNoCopyToAnotherNode`.
