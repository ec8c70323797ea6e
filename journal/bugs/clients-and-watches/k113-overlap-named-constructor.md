# K113: a TypeScript watch could not name an overlap called "constructor"

**Found by** an independent model-run test of the clients.

**Symptom.** The watch retried until its timeout, and then failed with a serialization error.

**Cause.** The look-up of the overlap in `resumeDigests` found a member of `Object.prototype`.

**Fix.** It checks `Object.hasOwn` first. The client's and the dashboard's other look-ups use a `Map`, own keys, or keys that no user chooses.

**Cost.** None.

**Test.** "a watch sends overlap names that are members of Object.prototype".
