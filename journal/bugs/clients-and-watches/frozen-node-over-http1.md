# A call of a frozen node was repeated over HTTP/1, and hung

**Found by** a reading of the Go client, and shown with a listener that never answers.

**Symptom.** A command did not end while the called node was frozen.

**Cause.** After any failure over plain HTTP/2 the client tried HTTP/1, which many proxies need. That included an unanswered ping. HTTP/1 has no ping, so a call without a
timeout of its own, such as that of `topology apply` or `topology get`, then waited for as long as the node was frozen.

**Fix.** Only a failure within `ResponseTimeout` leads to HTTP/1.

**Cost.** None is known.

**Test.** `TestCallOfAFrozenNodeIsNotRepeatedOverHTTP1`.
