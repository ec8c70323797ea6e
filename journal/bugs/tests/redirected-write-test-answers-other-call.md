# A test of a redirected write answered the wrong call

**Found by** CI, where it failed now and then with `ERR_HTTP_HEADERS_SENT`; 1 of 24 concurrent runs.

**Cause.** The scripted owner took the client's comparison of its seeds, or a probe, for the redirected write, and refused the first node's write in reply. The case "refused" therefore passed without a redirect, and failed when a second such call arrived.

**Fix.** That node answers those calls separately, and both cases require that it has received exactly one write.

**Test.** "a redirected write that the owner refuses" in `client/typescript/test/transport.ts`.
