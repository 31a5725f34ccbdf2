# O41: `retire-site` with a read-only `credentials/` gave "internal error"

**Found by** the independent test of the operator's tools, as a lead from [W13](w13-retirement-undone.md).

**Cause.** A single coordinator logs the retirement and then writes its marker. If that failed, the operator learned neither that the site was retired, nor that a restart would add it again.

**Change.** The error now says both, and names the two remedies. The retirement still holds only until a restart, unless one of them is applied. Refusing it beforehand would let a dead site block exact
answers. A marker in the data directory was rejected: an old disk would bring it back after the site's return, and answers would silently omit a member.

**Test.** `MembershipCommandsTest.retirementOutlastsRestartsUntilTheSiteIsAddedAgain`.
