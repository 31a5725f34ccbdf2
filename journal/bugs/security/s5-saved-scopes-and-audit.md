# S5: saved scopes, and the rotation of the audit log

Found by the independent test of 0.3.0 (`saved_scope_reveals_small_site`, `refused_requests_rotate_audit_log`).

**Saved scopes.** An analyst subtracted an administrator's saved result from the chain's answer, and got one basket: only the threshold was checked. A
save by an administrator now runs the analysts' check for its scope and base scope. If that fails, the result is `administratorOnly`: not listed, and
refused for downloads and copies. Refusing the save would break "any answer can be saved". Checking at each read fails because the baskets of a saved
cut expire. For that reason the results of 0.3.0 cannot be checked, and stay visible. Cost: one round trip to the sites for such a save, and a dated result stays
hidden if an absent site's dates were unknown.

**Rotation.** Refused requests of 32 KiB displaced a client's own query within two minutes. Recording refusals briefly only asks for more requests: any
bounded log must refuse or forget. `AuditQuota` gives each token at an address 64 MiB, refilled at 65 KB a second, so filling the files takes over four
hours. A quota for each token alone would let one user of a shared token exclude the others. Cost: a client that sustains more than about 250 usual requests
a second gets `UNAVAILABLE`.

**Syncing.** Each line is synced, outside the lock, and so is the name of a new file. Cost: one sync for each audited request; not measured.

**Tests.** `ScopeDisclosureTest.hidesASavedResultWhoseScopeAnAnalystMayNotUse`, `AuditLogTest`.
