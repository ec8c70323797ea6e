# K28: a precondition ignored the earlier writes of its request

**Found by** an independent model-run test of the API's reports.

**Symptom.** One request created a key twice, each time with an empty precondition, and committed.

**Cause.** All preconditions were compared with the state before the request, although its writes apply in order.

**Fix.** A precondition cannot name the version that an earlier write of its request will get, so such a request is refused. The code is `invalid_argument`, since
a client that reads again after `failed_precondition` would repeat it for ever.

**Cost.** A program must put a key's precondition on its first write of that key.

**Test.** `TestPreconditionAfterWriteOfSameKeyIsRefused`.
