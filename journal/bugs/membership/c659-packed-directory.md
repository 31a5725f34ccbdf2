# C659: a packed process refused its own directory at every start

**Found by** the independent test of operator tools.

**How it showed.** A process held north and south. North was retired, the process restarted, south was retired and north added again. The process then exited with "data directory belongs to [south]".

**Cause.** `identity.json` names the sites of the last start, so it had forgotten north.

**Fix.** A directory also belongs to a site whose subdirectory it has. Accumulating the owners in the file would not have helped the directories that 0.5.0 has already rewritten.

**Test.** `DirectoryIdentityTest.retiredSiteReturnsToItsDirectory`.
