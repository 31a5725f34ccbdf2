# L274: `erase` could not spare the other receipts with a reused number

**Found by** the [independent check of operations](../../measurements/operator-check.md).

**How it showed.** Where tills number their receipts from 1 each day, erasing one customer's receipt removed one on each date of the window, and no load could restore those.

**Cause.** A receipt's key is its date and id, but the command took only the id.

**Fix.** `--date`, `--from-date` and `--to-date`, also over HTTP and in both clients. Without them the command still acts on every date, as specified: a receipt that was loaded under a wrong date must go too. `--dry-run` lists the dates.

**Test.** `ErasureTest.keepsTheReceiptsOfOtherDatesThanTheNamedOnes`.
