# K163: agreement waits for a controller after many restarts

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** After about 15 restarts of all its replicas without a controller, a tile's overlap stays unsettled although both tiles run. P8 promises service without a controller.

**Cause.** Since [K105](../topology-changes/k105-versions-beyond-margin.md), a coordinator agrees only below the owner epoch limit that a controller has recorded.

**Not fixed.** This is a cost of the fix for K105. Nothing has been tried beyond the attempts in that entry.

**Test.** `restarts_without_controller` in `test/knownbugs` is expected to fail, in the simulator.
