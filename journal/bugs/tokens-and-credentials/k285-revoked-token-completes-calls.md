# A revoked token completed its open calls (K285)

**Found by** an independent model-run test of access control.

**Symptom.** Calls that had sent their headers before `token revoke` wrote and read 20 s after it.

**Cause.** The token was checked once, before the body, and the client decides how long the body takes. Only streams were checked again, through their context, which a blocked transfer does not see.

**Fix.** A node checks the token again once it has buffered a body, and before the response of a unary read, which may have waited a minute for agreement.
A revocation ends the body of an HTTP/2 stream at once, and interrupts a blocked response after 4 s. Surveys are now registered like other streams.
A unary read costs two more SHA-256 hashes, and a unary write one. Multiplexed calls cost nothing more.

**The same review** found that a token with `--tiles` or `--label` could read earlier generations of the topology, although it sees no history. That is refused now.

**Not changed.** Until the finalization of cluster version 6, `write.token` changes the cluster. A controller of the previous release knows no `admin.token`, so a refusal would leave no token that can.

**Tests.** `internal/server/revocation_test.go`.
