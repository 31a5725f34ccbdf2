# S3: the audit log omitted fields

Found by the independent test of 0.3.0 (`audit_log_omits_request_fields`). A padded query was recorded without `include` and `minCount`, and a body with a
repeated key got no line.

**Cause.** All fields shared one budget of 32 KiB, and the line was written only after parsing.

**Fix.** Each field has its own limit, for up to 32 fields, which no valid request exceeds. The same padding worked inside a scope and inside a list, so
the fields of a scope are truncated singly, and a long list first loses its repeats. An unreadable body is recorded as `{}`. The shared budget had protected
the earlier lines from rotation; the quota of bug-s5-saved-scopes-and-audit.md does that now.

**Cost.** A line can be longer.

**Tests.** `AuditLogTest.paddingHidesNoOtherField`, `recordsARequestThatIsNotValidJson`.
