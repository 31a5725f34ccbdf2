# Answering after a coordinator restart while a site is off

## Problem

A leader that could not rule out an old disk waited for every site's position. With 1% of 600 sites
always off, that ended all answers after a restart of a single coordinator, a restart of both
followers, and the first start.

## Why waiting is sometimes necessary

Sites north and south have one coordinator. In history A it publishes south at 5 and stops. In history
B its disk is copied at that point, it publishes south at 9, and it starts from the copy. In both, south
is then off and north has seen the same requests. Answering with south at 5 is right in A and moves the
cut backwards in B. Progress needs evidence from outside the disk. With three coordinators, B is: the
followers publish while the leader is cut off, and both restart from copies.

## Options

Only the chosen ones were built.

| Evidence | Verdict |
|---|---|
| A quorum of sites witnesses each publication | Adds a wide-area round trip to every answer. Two sites with one off have no quorum. |
| The other sites hold a promise not to publish an absent site | Misses a site that fails while the coordinator is down, and revoking it needs a quorum too |
| A surviving leader trusts itself if its followers were unreachable only briefly | Safety would rest on timing, and a firewall's refusal looks like a stopped process |
| The machine's shared memory holds the end of the acknowledged log (chosen) | One write to a tmpfs for each entry. Covers crashes and upgrades, but no reboot. |
| An administrator runs `confirm-cut` (chosen for the rest) | Needs no site. Only a person knows whether a disk was restored. |

The record in shared memory is trusted like the memory of a process that never stopped. It also holds
a random id that each start writes to the disk, because a backup of another history can have a longer
log. It is wrong only if the coordinator ran on another machine or as another user in between, and
then returns to its former disk without a reboot.

Doubt used to be one flag of the leader. It is now a set of sites in the log. A retirement in release
0.1.0 stored no position, so only that site is uncertain when it is added again.

## The first start

An empty disk may be new or replaced. "Most sites have empty logs" does not tell them apart: a cluster
may hold all its data at the one site that is off. A site that has served has a generation on its
disks, though, and no first publication happens before most sites have served. So a node that starts
without a generation reports which leadership gave it its first assignment. If both copies of most
sites name the current one, no earlier one has published.

Tying the evidence to the cluster's creation instead of one leadership failed on paper: a backup from
before the first publication would be confirmed again. One case remains. If all coordinator disks are
lost, more new sites are added than existed, and every old site is off, the cluster looks new.

## Two corrupt state files

The first design made a single coordinator exit when both copies of its state were corrupt, so that no catalog vanishes unnoticed.
`FaultHistoryTest` corrupts most files of that disk and expects recovery without an operator, and it failed. An exit protects
nothing that a rename does not: the files are now kept under another name, and the start is that of an empty disk.

## Three ways back, found by reading the code

Random faults had found nothing, because the simulation never combined a scope with an old disk, never added sites to the configuration,
and never restored `/dev/shm`.

**A scoped publication confirmed every site** and stored only its own. The engine knew the others' positions, but only in memory. A
publication now confirms the sites that it names, and the engine publishes each reported position at once. `confirm-cut` had the same gap,
and a second: run just after a start, it also confirmed sites that were about to report. The first guess, 5 s for them to connect, failed
in the simulation: after a power loss, sites notice the dead connection only after 10 s. It waits 12 s from the start of the leadership.

**New sites made an old cluster look new.** The coordinator's view of the script equals a first start with one site off, so the evidence
has to be elsewhere.

| Evidence | Verdict |
|---|---|
| A record of an earlier run in `/dev/shm` | Passes the script, but a lost disk usually comes with a reboot |
| `foundingSites` in `cluster.json`, and all sites if it is absent | Wrong for each file that an earlier release wrote |
| `foundingSites`, and no inference if it is absent (chosen) | A handwritten file's first start waits for every site, or for `confirm-cut` |

**A former host** has a disk and a shared-memory record that agree. Only the sites have seen the run in between. Each leadership now logs a
random id, and each site node stores and echoes the last one. A witnessed log starts with all sites uncertain, in memory only. Both copies of half the sites
that echo a known id clear that; an unknown id turns it into logged doubt; if all sites run, their positions settle it without either.

- Holding back publications until the echo needs a timer for a site with one copy, and gives no message that names a site.
- Sending the new id at once overwrites the evidence, so a witnessed leader sends it only after the verdict.
- Echoes in memory only would make `cluster stop` and `start` wait for an absent site.
- A witnessed leader of three logs `awaiting_echo`, because its entries would otherwise verify its successor.

At first one site's echo sufficed, because a leadership on another disk has to hear from every site. A later seed of the simulation showed the gap:
`confirm-cut` lets it publish without some, and one of those may be the first to report. Half the sites must now echo, which meets any majority. More
than half would end answers after a restart with one of two sites off. The section on fencing closes the rest.

The changed timing made seed 13 of the restore scenario find an older fault. A count at an answer's cut from before a restore was bounded
with the restored site's vector, and got the upper bound -7. Membership versions repeat when the membership log is lost, so the count now compares
chain hashes before it uses a vector.

## Fencing former hosts

Three cases were left, and writing their tests found a fourth. All four tests of `MonotonicCutTest` failed first.

| Case | Cause |
|---|---|
| `confirm-cut` with half the sites off, then a return to a former host | The absent half alone proves the former disk |
| A leader publishes before any site has stored its id, then such a return | The echo was only hoped for. Sites also echoed ids that they held in memory only. |
| The absent half is retired, then such a return | The same as the first, without `confirm-cut` |
| An addition is lost with the disks, and repeated while the site is off | The doubt ended with the first answer |

The first three have one cause: the restart has a read quorum (both copies of half the sites), but nothing waited for a write quorum.
A leader in doubt now confirms no site until most sites have durably stored its id. The log keeps the members from the start of the doubt, so
retirements do not shrink the quorum, and the majority must also hold among the current members, because an old disk may lack sites that
the former host knows. Confirmations before the fence are not logged: the former host could publish in between, and they would outlive that.
The sites write the id in place, so that full disks do not block a reboot; a torn write gives no echo, which is safe.

The random scenario did not notice the reverted fence in 400 seeds. It got a step that visits another host and returns with the opposite
sites running, and then failed in 23 of 120. With the fence in place, 2 of 600 seeds found a fifth case, the mirror of the third: on the former
host, retiring an absent site made the running ones half of the members. The log now keeps the members for the read quorum too.

### Why a statement is unavoidable

Let Q be a set of sites with which a restarted coordinator answers, and R a disjoint set with which `confirm-cut` succeeds on another host.
In history A the coordinator stops, R goes off, and it restarts. In history B it stops, Q is off, a copy of its disk runs elsewhere,
`confirm-cut` truthfully says that this disk is the latest, and a site of R is published higher. Then R goes off, Q returns, and the first host
restarts. Its disk, its memory and all of Q are equal in A and B. So it answers in both, and in B the cut falls. Either every Q meets
every R, or something outside the system excludes B. Hence the refusal, and `--former-disks-deleted` as that outside knowledge.

### Two sites

With Q and R both exactly half, one of them has to give way, and release 0.2.0 documented both for two sites.

| Option | Verdict |
|---|---|
| Q is a strict majority | A process restart with one of two sites off ends all answers |
| The half with the first site wins | The same, for one of the two sites |
| A lease: half suffice after a short downtime, and `confirm-cut` waits longer | Safety by timing, and an upgrade takes longer than any useful lease |
| R is a strict majority | A plain reboot with one of two sites off needs the new option |
| R may be half if the machine has not changed (chosen) | History B needs a second machine, because a start replaces its own machine's witness |

The machine's id on the disk alone is wrong after an old disk is restored on a former host. So the sites store it too, set it only for a
fenced leader, and clear it when a leader on another machine reaches them. The sites' record alone is wrong after a fence by statement,
which the other half has missed. Both must agree. Clones with an equal machine id and host name defeat this, only for exactly half.

### Repeated additions

A coordinator cannot tell a new site from one that a lost disk had added, while that site is off. Making every added site uncertain would
end all answers whenever a site is added too early. The log therefore remembers for good that it was once in doubt, which only a proven first
start rules out, and only then is an added site uncertain. That also removed the leader's in-memory set of confirmed sites.

### What is still assumed

- A disk of release 0.2.0 has no ids, so its witness alone proves it. Otherwise an upgrade would wait for half the sites.
- The fence needs one copy of a site, because a dead copy must not stop queries. If that copy later returns with an old disk, and the
  other copy never heard the leader, the site echoes the former id.
