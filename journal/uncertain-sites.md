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
