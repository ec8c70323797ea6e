# K77: an oversized gzip request looked like overload, and a new address evicted active connections

**Found by** an independent model-run test of limits.

**Symptom.** A request that expanded beyond 4 MiB got `resource_exhausted`, which asks for a retry. After a change of `client_address`, each new connection evicted an active one.

**Cause.** The gzip path had an error of its own. Each listener had its own set of connections, but they shared one limit.

**Fix.** The request gets the `invalid_argument` of any oversized one. All listeners share one pool of connections.

**Cost.** An oversized gzip request has another error code than before.

**Tests.** `TestCompressedRequestIsLimitedAfterDecompression`, `TestNewAddressEvictsIdleConnectionsOfTheOldOne`.
