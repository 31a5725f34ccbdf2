# O103: a dated load got 503 while the site's clocks disagreed

**Found by** the developer of the fix of [W87](w87-plain-ids-beside-marked-ids.md), in the code. That fix would have spread it to Python. No release has it.

**How it showed.** While no coordinator is known and the copies show different dates, a site refuses undated batches, and advises a date. It also refused every lookup of receipts.
With a proxy that gave undated lookups that reply, a dated `ingest` into a cluster of two sites failed. It was not run on processes with wrong clocks.

**Cause.** Each lookup's reply has `today`, and `ingest` finds the primary by an empty lookup without a date.

**Fix.** In that state, a dated lookup returns its own date as `today`. The empty lookup has a date.

**Cost.** None: the clients use `today` only from undated lookups.

**Tests.** `AutomaticWindowTest.twoClocksThatNeverAgreedDateNoBatch` and `IngestCommandTest.datedInputNeedsNoUndatedLookup`.
