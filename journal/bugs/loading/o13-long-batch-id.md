# O13: a long batch id got 400

**Found** by the independent test of 0.3.0. The manual gives 413 for every limit of a batch, and a batch id of 257 bytes got 400.

**Cause and fix.** `SiteRoutes.checkBatchId` threw a validation error. It now throws `LIMIT_EXCEEDED`, like the limits of items and receipt ids.

**Test.** `SiteRoutesTest` expected the 400; it now expects 413 with the same message.
