# L550, L551: a retransmitted request undid a later write

**Found by** the independent test of loading.

**How it showed.** The link dropped packets for 16 s. `expire --date` repeated its request and succeeded, `ingest` reloaded the date, and then the kernel delivered the first request, which removed the reload (L550).
In `ingest --follow --replace`, the first request of an export undid a later correction in the same way (L551).

**Cause.** A destructive request acted on whatever the site held at its arrival. Overwrites, erasures, purges, adoptions and the expiry of a batch had the same fault, and a late insert undid an expiry.

**Fix and cost.** [Fences](../../decisions/write-fences.md), in the command line and both clients.

**Tests.** `LateRequestTest`, `FenceTest`, and `test_late_copies_of_requests_undo_nothing` in Python.
