# C39: retiring a packed site as printed stopped its other sites at a restart

**Found by** the independent test of the operator's tools. 0.3.0 has it too.

**How it showed.** After the retirement, the packed processes stayed unready at their next start. With renewed certificates they exited with 2.

**Cause.** The procedure was written for a site with its own processes. It copied only the coordinators' bundles, so the hosts still listed the site. Its other steps, stopping the nodes and revoking their certificates, would also hit the other sites.

**Fix.** docs/membership.md has the procedure for shared processes, and the changelog the step for earlier retirements. Starting without the sites that a certificate lacks was rejected: the same files
result from an incomplete copy for an added site, and the process would guess.

**Cost.** One restart of each process. **Test.** None: documents only. The finder's script passes with the new procedure.
