# K378: producers with a fast clock filled the table of routes

**Found by** an independent model-run test of a [later fix of K347](k347-routes-fill-their-table.md), which caused it.

**Symptom.** After 65,536 claims of producers whose stamps were 1 h ahead, the called tile refused every new client's claim with `resource_exhausted`. 0971154d commits all.

**Cause.** A producer from the future never shared a route, and a route of its own cannot be forgotten early.

**Fix.** Such producers keep their own routes only while the table has fewer than 32,768, and then share one. The other half stays free for IDs without a timestamp.

**Cost.** Beyond that count, a change of the route can again advise a future stamp to a client with a correct clock. The deciding tile does the same once such producers overfill its own table, as in 0971154d.

**Test.** `TestFutureProducersLeaveRoomForOtherRoutes`.
