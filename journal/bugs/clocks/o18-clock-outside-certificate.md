# O18: a clock outside the certificates' validity stopped writes without a reason

**Found by** the independent test of clocks (`wrong_clock_stops_writes_in_deployment`). The other half of O18 is in bug-l13-clocks.md.

**How it showed.** A primary restarted with a clock that was ten years behind. It refused every certificate, its site accepted no write, and `status` showed only a silent node.

**Cause.** The node ends each handshake before it has identified itself, so no heartbeat carries the reason.

| Option | Why not |
|---|---|
| Validate at the start of the own certificate, or at a peer's time | Accepts a certificate that has really expired |
| Complete the handshake, and refuse afterwards | Messages are queued before the peer is identified, and would reach a peer with an invalid certificate |
| Read the TLS alert | It names no node |

**Fix.** A process whose own certificate is not valid by its clock says so in `/health/ready`, and offers its id by ALPN. A coordinator adds a fixed text to that copy's `problem` and to
`warnings` in `status`. The hint is unauthenticated, so it changes nothing else, and only known ids are shown.

**What remains.** The node stays out until its clock is corrected: with no trusted time it cannot tell a valid certificate from an expired one. Its site accepts writes only if a spare takes over.
Aggregators do not relay the hint, so behind them only the node's `/health/ready` names the clock. Nothing names a clock that is within the own certificate's validity and outside a peer's.

**Cost.** Such a process reveals its id in plaintext, and anyone who reaches the node port can cause the warning. **Test.** `MutualTlsTest.processWhoseClockContradictsItsCertificateIsRefusedAndNamed`.

`CertificateClockTest` is expected to fail for what remains. It runs real processes, because the simulation has no TLS. A Java agent sets the primary's clock: at 36 hours behind a write succeeds,
and at ten years behind `status` warns and the write fails. Shifting the certificate's dates instead was rejected, because no correct fix could make that test pass.
