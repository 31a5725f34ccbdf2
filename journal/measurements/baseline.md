# The baseline

The tag `baseline` is commit `d62f816c9cd973f96a714856dd02eefe71b9b881`, the first with the demo, the replay
driver, the README and the test command. It expands level by level, has no speculation and no drift
summaries, and has the first vector version of the kernel.

One condition held only in part at that commit. Warm queries at 0.05% scanned no window, but with a tier for
0.005% the 62,000-basket sites of the small scale made 536 filtered scans in the steady phase.

## Commands

They work unchanged at the baseline and at every later commit.

```sh
bin/bordermine cluster start --data-dir /tmp/small --sites 16 --site-processes 4
bin/bordermine replay --cluster /tmp/small --scale small
bin/bordermine cluster stop --data-dir /tmp/small

bin/bordermine generate --baskets 7500000 > site.dat
taskset -c 0 bin/bordermine mine site.dat --min-support 0.005% --format ndjson > /dev/null
```

## First figures

These come from commits within three minutes of the tag. The alternating comparison of the tag itself with
later commits is in `baseline-comparison.md`.

| Run | Machine | Result |
|---|---|---|
| `replay`, small | 32 cores at a load of 35 | Warm p99 430 ms (140 ms at 0.05%, 834 ms at 0.005%); cold 0.005% 14.8 s; 1,313 whole results checked |
| Cold 0.05%, then 0.005% | 48 sites, 360M baskets, six 8-core machines, link limits | 36.6 s and 73.8 s |
| `demo` | 2 cores of the loaded machine | 36 s |
