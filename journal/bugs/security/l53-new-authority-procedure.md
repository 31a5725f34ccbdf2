# L53: replacing the authority as printed shortened the window

**Found by** the independent test of the operator's tools.

| How it showed | Cause in docs/security.md |
|---|---|
| A window that had been raised from 30 to 90 days was 30 again, and batches expired | It repeated "the original command", with its options |
| A retired site got other ids when it was added again, and started empty | It copied `cluster.json`, but not `former-sites.json` and `host-history.json` |

**Fix.** The procedure passes no options, and copies all three files. The command is right to apply an explicit option, so no code changed, and the finder's scripts still fail with the former steps.

**A fault of the first version**, from its independent test. Without `--pack`, the first run left valid keys of other ids in the bundles, which a host's revocation missed. The procedure now deletes them.

**Cost.** None. **Test.** `ClusterInitTest.newAuthorityKeepsTheSettingsAndTheIdsOfRemovedSites` runs the procedure.
