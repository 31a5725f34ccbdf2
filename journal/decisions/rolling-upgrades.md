# Rolling upgrades

## Problem

Each release up to 0.4.0 had its own protocol version and refused all others, so an upgrade stopped exact answers until its last site, and none could be undone.

## Design

A release has a *version*, and also implements that of the release before it. Two numbers say what a node may use:

| Number | Source | Governs |
|---|---|---|
| `Connection.getVersion` | The highest that both peers name in `Hello` | Messages between two nodes |
| `Network.getClusterVersion` | `cluster finalize-upgrade` | Whatever is stored, or relayed by an aggregator, or copied into another node's files |

The cluster version is one of the coordinators' settings, so [marks](replicated-marks.md) carry it to every site, and restore it after a loss of the coordinators' disks. A new cluster starts with
the lowest version of its nodes. Each process polls it once a second, and then, in this order, creates `cluster-version-N`, closes its connections of earlier versions, and writes the new formats.
A node that learns late, or whose disk is full, only writes the old formats for longer.

A node of the old release stops in one of three ways after the finalization: its directory has that file; a peer refuses its `Hello`; or, behind an aggregator, the leader asks it nothing and its next assignment ends it.

| Option | Why not |
|---|---|
| Only the negotiated version | A node could not know whether its files must survive a rollback |
| Finalize automatically once all nodes are new | The last restart would end the chance to roll back |
| Spread the cluster version in `Hello` | Any site's certificate could then end every rollback, and open connections never repeat it |
| Notify the process from the stores, without polling | Needs a hook in the Raft state machine and in each site, and gains a second |
| Require every node for the finalization | Of 1,200 machines some are always off. They are safe to ignore, since they are refused, so that is an option. |
| The version as a file's content | One flipped bit would refuse every release |
| A unit that names the release's directory | Every upgrade would rewrite the bundles. The launcher resolves a link once, so a running process keeps its jars. |

*Limit.* A node that is rolled back while `finalize-upgrade` runs, behind an aggregator, may get requests until its next heartbeat or assignment.

## To change a format

Raise the version in `Release`, and `MIN_VERSION` to the former one. Read both forms, and write the new one only if the governing number allows it. A Protocol Buffers field that an old node may ignore needs neither.

## Measurements

`RollingUpgradeTest` compiles a next release in which the messages between a site's nodes and the epoch files start with a field that this release cannot parse. It upgrades three coordinators,
two aggregators and two sites with spares, rolls back, and upgrades again. While the releases are mixed, it pauses, kills and wipes a coordinator and a site process of each. No request of the Java client may fail,
and the history is checked.

No request failed in any run. The longest request, with its retries, in each pass over all eight processes, with two writers and two analysts. All processes shared 3 cores of a busy machine, and a site process stops with `SIGTERM`.

| Run | Pass | Writes | Longest write | Exact queries | Longest query |
|---|---|---|---|---|---|
| 1, load average 140 | Upgrade | 2,004 | 2.0 s | 1,223 | 3.8 s |
| | Rollback | 2,202 | 1.1 s | 1,695 | 3.2 s |
| 2 | Upgrade | 1,723 | 1.1 s | 1,258 | 2.0 s |
| | Rollback | 1,593 | 1.3 s | 1,301 | 2.1 s |

The target for the write pause is 5 s. A paused site process, which is no step of an upgrade, delayed the requests by 2.8 and 5.1 s in run 2.

Its first run changed no format, because the next build computed its version as one above its own. The check of the epoch files caught that, and the test now also requires a new message.

## Long pauses

One pass of the [operator's check](../measurements/operator-check.md#rolling-upgrade) paused a site's writes for 9.9 s. Its logs are gone, so the cause was sought in the code and in `SimulatedSite`.

| Guess | Result |
|---|---|
| A node is ready before the site can lose the next one, so the pause is that node's restart | True in 7% of the simulated seeds with restarts near 10 s, and fixed: [O380](../bugs/membership/o380-spare-admitted-twice.md). But it is probably not that pass, whose takeover began at once. |
| The client's backoff, or the timeout of a silent peer | Too short: at most 0.4 s in the Java client, and 2.5 s |
| Slow syncs, one after the other | Fits its steps of 1 to 4 s. Syncs of 0.27 s give 9.9 s. They were not measured in that pass, so this remains an inference. |

The longest simulated gap between acknowledgements, with a write every 0.1 s and equal disks, as the worst of five seeds:

| Each sync, ms | 0 | 10 | 100 | 200 | 400 |
|---|---|---|---|---|---|
| The primary stops, s | 0.2 | 0.5 | 3.8 | 7.3 | 15.4 |
| The replica stops, s | 0.2 | 0.5 | 3.7 | 7.0 | 15.8 |
| The spare stops, s | 0.1 | 0.1 | 0.5 | 0.9 | 1.7 |

So a takeover lasts about 36 syncs, and an ordinary write 4. The target of 5 s holds up to about 130 ms a sync. Each of the two voters stores the epoch in turn with 6 syncs: two before it reads the slots, and
a file and a directory sync for each slot. The rest are the spare's last records, both generations and the writes on either side.

Omitting the syncs of unchanged files and directories would save 8 of the 36. That was not built: they make an earlier, failed attempt durable, a real disk has little to write for them, and that pass would still have taken 7.7 s.

After the fix, eight passes restarted the three nodes of a site in random order, with `SIGTERM`, each as soon as all three were ready. They ran the release archive with TLS and 400 MB heaps; eight processes shared 3 cores
of a machine with a load average of 55. A restart took 9 to 11 s, and no sync of a probe on that disk over 0.08 s. No request failed.

| Pass | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Longest gap between acknowledgements, with a write to each node every 0.1 s | 1.5 | 1.1 | 1.2 | 1.3 | 1.3 | 0.8 | 1.1 | 1.1 |
| Longest write of the Python client, with its retries | 2.1 | 1.8 | 2.2 | 1.7 | 1.8 | 1.5 | 1.8 | 1.8 |
| Longest of about 40 exact queries | 1.0 | 0.3 | 0.8 | 1.2 | 1.3 | 0.5 | 1.0 | 0.6 |
