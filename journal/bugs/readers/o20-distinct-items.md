# O20: millions of distinct items ended both copies of a site

**Found by** the independent test of 0.3.0, once, at four million items in a heap of 400 MiB.

**How it showed.** I sent batches of 100,000 new items to 0.3.0 with that heap. Both copies ran out of memory at 8.8 million. A first run stopped at 6 million and passed.

**Cause.** Only the distinct items of one batch were limited. The dictionary of the window is on the heap, at about 45 bytes a name.

**Fix.** Once the names take a quarter of the heap, `ItemLimit` refuses a batch that brings a new one. The same run now gets 413 at 2.3 million, and queries stay exact. Batches of known items, repeats and expiries
still pass. The limit is at the insert because a stored batch cannot be refused later. The first 65,534 codes are not counted: they are never freed, so no expiry could end a refusal that they cause.

**Other places.** Long names count with their bytes. The copies in one process share the dictionary, and thus the limit. The dictionary follows the log in the background, so a burst can pass the limit by
the batches that are not loaded yet. A replica with a smaller heap than its primary is not protected.

**Cost.** A site of 256 MiB takes about 1.4 million distinct short items. Above the limit, each insert is decoded once more.

**Test.** `SiteRoutesTest.newItemsAreRefusedWhileTheWindowHasTooMany`.
