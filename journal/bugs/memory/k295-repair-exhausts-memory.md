# K295: a repair takes the memory that overwrites need

**Found by** an independent model-run test of replicas and sites, on real processes.

**Symptom.** With data at 55% of the capacity, temporary replicas made all 24 tiles refuse overwrites. An ordinary repair did so at 72%.

**Cause.** A plan gave a node replicas until 3% was free, although overwrites lengthen each log before its rewrite. It also forgot the copies of earlier plans before the node had reported them.

**Fix.** A plan reserves the growth of every log of a node, and keeps a copy reserved until the node has reported after its end. A node that lacks the growth loses temporary replicas.
A tile loses both at once, because its owner excludes neither while one is placed.

**Failed attempt.** A reserve for 1.5 times the live data, at which a rewrite is due, was too small in the simulator. Writes go on during the rewrite, so it is twice that data.

**Cost.** Near the limit, tiles stay at two replicas, and status says so.

**Limit.** The reserve does not cover new keys, the history of replaced cells, or a log that compresses far better than its later records.

**Tests.** `TestRepairLeavesTheMemoryForOverwrites` and `TestTemporaryReplicasYield`.
