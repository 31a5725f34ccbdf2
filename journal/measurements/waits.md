# Where the time goes in the real day

## The question for separate machines

Multiplied sites on one machine gave a p99 of 4.3 s. They have no packet loss, their clones do no counting, and their coordinators share one memory bus and one disk.
The last two predictions from them were wrong ([leader-work.md](../decisions/leader-work.md#the-real-day)). So: **at 600 real sites, which stage and which sites make a
query wait, and how far is each stage from its limit?** 4.5 billion baskets in two copies need about 75 machines of 32 GiB, and no smaller set has 600 real sites' traffic.
