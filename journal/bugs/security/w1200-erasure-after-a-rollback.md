# W1200: an erased receipt returned after a rollback

**Found by** the independent test of upgrades.

**How it showed.** 0.6.0 erased a receipt before `finalize-upgrade`, a node of 0.5.0 became the primary, and the receipt's file was loaded again. It counted again, if its id had a `:time` field
spelled as `+0100`, ` +01:00`, ` UTC`, `20260302T094100Z` or `20260302`.

**Cause.** 0.6.0 converts such a time to the extended format before it computes the key. The erasure stored only that key, and 0.5.0 compares its own. The opposite direction was handled.

**Fix.** The record has both keys. *Cost:* 8 bytes for such an erasure.

**Test.** `ErasureTest.recordAlsoHasTheKeyOfTheReleaseBefore`, which was seen to fail without the fix.
