# L950 to L954, O955 to O957, O961: a write took effect twice, lost its effect, or had one despite its refusal

**Found by** the independent test of fences, by reading the code and then with proxies on real processes. Its 2,160 random histories showed only L950. 0.5.0 has all but O955 and O956, which need a fence.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| L950 | Two loads void the same receipts. After the first expires, the sales count: 95 baskets instead of 85. | A void stored no tombstone if the date had one | Each write stores its own, of the same kind. A load that changes nothing is stored unless its source has each tombstone. |
| L951 | The reply to `expire` is lost, the primary fails, and the date is reloaded. The retry expires the reload. | The retry got 412, and its new fence selected the later batches | An expiry that selects nothing accepts any fence |
| L952 | The reply to `erase` is lost, and a till reuses the id on the next date. The retry erases that receipt. | The same, without a failover | An erasure leaves a date that got the id after its fence, as an expiry leaves later batches |
| L953 | `--replace-dates --batch-id` equals the stored overwrite. The expiry of the earlier batch empties the date, and a repeat undoes corrections. | The site skipped it without storing its id | A named overwrite is always stored |
| L954 | An abandoned `expire` arrives after `retained reinsert`, and removes those baskets | A reinsertion was no event of the fences | It is a confirmation |
| O955 | An expiry of 20,100 batches gets 412 after it has removed 20,000 | Each group was checked just before its commit | The first group checks all |
| O956 | A delayed first attempt is stored after its retry was refused | A refusal left the fence valid | The primary remembers the last 1,024 refused pairs of fence and request |
| O957 | `expire A B` expires A with receipts of B, and is refused for B | It checked only that the ids exist | It checks each batch first, with `dryRun` |
| O961 | A till's refused write reinserts its retained date | The comparison needs the date in the window | **Open** |

**Not chosen.** The clients could fail with "outcome unknown" after a 412 that follows a lost reply. Then every expiry across a failover would fail, and its repeat by a script would have the same second effect.

**Undone for O961.** After a refusal, the site retained the date again. The independent test of that fix sent 100 refused writes to a date of 1,440 batches, and the log grew by 288,000 records, or 34 MB.
A kill between the two steps also left the date in the window. The old bug does only what any accepted write to that date does, so it is the smaller one. A real fix needs receipt tables for retained dates.

**What remains.**

- An expiry or erasure of which a failover has interrupted one part is completed with a new fence, so it also takes the writes in between. It was still running then.
- A till's plain write has no fence, so O956 remains for it.

**Cost.** A repeated void takes its id's bytes again in each batch. After L951's failover, the command reports 0 expired baskets. `expire` with several batch ids sends one more request for each. Nothing was timed.

**Tests.** `IndependentLoadsTest`, `SingleEffectTest` and `LateRequestTest.refusedExpiryOfSeveralBatchesRemovesNone`. Each failed without its fix; for O955 I saw that only in the tester's script. The loading model had L950 and L953 as its own rules, and now has the right ones.
So had the model of `CorrectionFaultsTest`, which I overlooked: its seed 6 then expected a voided receipt to count. `SingleEffectTest.refusedWriteLeavesItsDateRetained` is expected to fail.
