# The limits: a wide return, a large expiry, a frozen leader and a restart

## The questions for separate machines

Clones do no counting and lose no packets, and one machine holds only about four full-size sites with a deep tier. So:

1. **With 64 full-size sites that count, share machines and have real delay and loss, what do queries wait for in each event, before and after the changes?** That takes 14 machines, and also rehearses the scripts.
2. **At 600 real sites, does any query still time out in these events, and does the real day meet R1?** No smaller cluster has both the sites' counting and the leader's load of 600 sites.
