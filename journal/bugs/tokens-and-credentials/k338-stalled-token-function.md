# A stalled token function blocked the TypeScript client (K338)

**Found by** an independent model-run test of the clients.

**Symptom.** After one promise of the `token` function never settled, a tile's writes stayed blocked, and `streamChanges` ignored its signal.

**Cause.** The function was awaited before the monitored request, with neither a timeout nor the signal.

**Fix.** Both of its calls end with the request's signal or after `responseTimeoutMs`, as the Go client's does. The attempt counts as refused and is repeated. A function that is always slower must cache.

**Test.** "a token function that stalls is called again, and yields to the signal" in `client/typescript/test/transport.ts`.
