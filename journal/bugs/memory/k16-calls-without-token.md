# K16: calls without a token exhausted memory

**Found by** an independent model-run test of limits.

**Symptom.** Unfinished health checks on one connection took a node from 29 MiB to over 1 GiB.

**Cause.** Health checks, reflection, `/readyz`, the dashboard and every refusal were outside the limits on calls. net/http also keeps a goroutine for each HTTP/2 response that the client does not take, after the handler has returned.

**Fix.** Every HTTP/2 call is counted until its stream closes. Connections on which no request has had a token have their own limits on calls and connections, so they cannot displace the others. A refusal needs a client that reads, so at the limit the connection with the most calls is closed. A health check may have 4 KiB, and other unread bodies are dropped. Reflection counts as a stream, and the number of connections follows the memory limit.

**Cost.** Two short goroutines for each HTTP/2 call. A node with 256 MiB admits 1,560 connections.

**Tests.** `TestCallsWithoutTokenAreBounded`, `TestCallsWithoutTokenDoNotCloseASharedConnection`, `TestAnonymousConnectionsEvictOnlyEachOther`.
