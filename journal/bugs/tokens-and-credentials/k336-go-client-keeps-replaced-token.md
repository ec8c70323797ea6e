# The Go client kept a token that had been replaced (K336)

**Found by** an independent model-run test of the clients.

**Symptom.** A gateway whose `write.token` was replaced with a limited token went on writing to every tile, even after the new token's revocation. With a wider token, its writes stayed refused.

**Cause.** A node refuses to replace a connection's token with one of another role or scope, and the client ignored that. On a new connection it fell back to the previous token after any refusal.

**Fix.** The client opens a new connection after that refusal, which interrupts its watches once. It falls back only between two tokens of the credentials directory, whose hash a node may lack.
A named token's refusal is final, so a revoked or foreign one now fails the client's calls. An HTTP stream that is open keeps its token until it ends.

**Test.** `TestClientUsesOnlyItsPresentNamedToken`.
