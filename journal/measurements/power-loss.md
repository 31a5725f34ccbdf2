# Real power losses at 600 sites

`replay` imitates a power loss by a pause and a kill, which keeps the page cache. So no test on real disks had shown that an acknowledged write is synced.

## Method

The cluster of the [third real day](waits.md#the-third-run), at bfbadaee: 600 sites with 4.5 billion baskets on 79 machines. A power loss killed a virtual machine's processes without closing their connections,
and dropped the unsynced writes of its data volume. Before the restart I deleted the nodes' directories in `/dev/shm`, as a reboot does.

After the day, `replay --no-faults` ran twice more, and the faults came from outside. All writers ran on machines that kept their power (`--site-indexes`), so no record of an acknowledgement was lost.
`replay` then compared every acknowledgement with the sites' logs, and every answer's cut with the acknowledgements before it.

## Results

| Run | Power loss | Acknowledgements checked | Recounted | Violations | Queries |
|---|---|---|---|---|---|
| [The day](data/full-bfbadaee-day.txt) | The leader, 10 s into its pause; silent for 60 s in all | 89,282 | 19 results, 9.0M rows | None | None failed. The minute's p99 was 2.4 s. |
| [`failover`](data/full-bfbadaee-failover.txt), at 10 times real time | 18 of the 75 site machines, silent for 24 s | 1,477 | None | None | None failed. p99 **3.09 s** of 540 (R10: 3 s, missed) |
| The same run | The leader, silent for 24 s | | | None | None failed. p99 1.48 s of 560 |
| [`steady`](data/full-bfbadaee-wide-power-loss.txt), at 150 times real time | 36 site machines and all three coordinators within seconds, restarted at once. 150 sites lost both copies. | 19,585 | 6 results down to 0.02%, 306,416 rows | None | 40 of 800 timed out after 30 s. Exact answers resumed about 48 s after the loss, without an operator. |

The acknowledgements are the timed ones of each report; the check also covers the other writes. The timeouts are the documented wait for [uncertain sites](../../docs/coordinators.md#uncertain-sites): the site machines needed 37 s to be ready.

**R10's slow queries came with the machines' return, not with their loss.** All 22 above 2 s were in `refreshing`, and the first began about 8 s after the restart, when the nodes became ready. Sites without a spare take no write while a copy is off, so the
outage itself needs no refresh. I infer that the refreshes of the first new writes went to the restarted copy, which had answered last and was still reading its counts. The next step is that a copy
reports when its counts are in memory, and that the leader prefers such a copy.

## Not tested

- The coordinators' reply log (`engine/`, 14.6 GB) did not fit on the volume of 8 GiB, so it kept its unsynced writes. Only the simulation tears it.
- The kernel did not reboot, so its boot id stayed, and the volume tears no 4 KiB block.
- The day's leader had been paused for 10 s when its writes were dropped. The other losses came without such a delay.
- The last run recounted nothing of the deep tier.

## A mistake

I started the second run's writers while four slow machines were still recounting the day. They joined the day's finished run for about 20 s, and expired the launch's batches, before I stopped them. The day's
logs and cuts had been recorded by then, so its check is unaffected. The rehearsal had waited for the line `checked`; my command had a timeout, and I did not read its outcome first.
