# K24: a cut response through nginx counted as complete

**Found by** an independent model-run test of the clients, which killed a node behind nginx during large reads.

**Symptom.** `ReadTile` succeeded with 2,205 of 9,000 cells. Responses that were cut inside a cell failed as `invalid_argument`.

**Cause.** nginx calls its upstream over HTTP/1.0, where a response without `Content-Length` ends with the connection. Binary protobuf has no end marker.

**Fix.** Every unary Connect response has a `Content-Length`, `GetTopology` included. A cut one is then a broken connection, which both clients retry. Streams and gRPC
have their own end markers. `proxy_http_version 1.1` in deploy/nginx.conf would have fixed one proxy, and nginx refuses a location that sets it twice.

**Cost.** None. A node of an earlier release still sends no length.

**Test.** `TestLargeUnaryResponseHasItsLength`.
