# O93: a repeated undated Python insert conflicted after an upgrade

**Found by** the independent test of the clients. It is a regression from 0.3.0.

**How it showed.** Release 0.3.0 loaded two nights with restarting ids, and one id had equal items on both. The unchanged first call then got `BATCH_CONFLICT`. A wholly returned receipt whose id another night has was refused too.

**Cause.** The lookup prefers the later date, so the client moved that receipt out of the repeated batch.

**Fix.** If the batch exists, the receipts that its date has, and those without items, stay in it. Only the others are looked up on all dates.

**Cost.** One more lookup for a repeat.

**Test.** `test_undated_insert_of_an_earlier_release_can_be_repeated`.
