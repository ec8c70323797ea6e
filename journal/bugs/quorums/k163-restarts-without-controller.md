# K163: agreement waits for a controller after many restarts

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** After about 15 restarts of all its replicas without a controller, a tile's overlap stays unsettled although both tiles run. P8 promises service without a controller.

**Cause.** Since [K105](../topology-changes/k105-versions-beyond-margin.md), a coordinator agrees only below the owner epoch limit that a controller has recorded.

**Not fixed.** This is a cost of the fix for K105. A controller that cannot reach the tile may remove its overlap and add the name again, with versions above all that the tile has issued (P3).
It can know only a bound that the tile keeps by itself, and each restart needs a higher epoch, so any bound is reached. Two designs would avoid that, and neither was built:

| Option | Cost |
|---|---|
| Reserve an overlap's name until its former coordinator has reported | The wait moves to `apply`, and is endless for a lost tile |
| Count restarts without a controller in steps of one | It raises 15 to 4,096. But a tile cannot know that no controller runs, and the steps of 256 separate a restored log from its discarded future |

**Test.** `restarts_without_controller` in `test/knownbugs` is expected to fail, in the simulator.
