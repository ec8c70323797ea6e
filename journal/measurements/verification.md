# Runs of `sheaf verify` and of the planted bugs

## Results

### Commit 9569c61

A city of 120 tiles and 700 overlaps ran as 40 nodes on 20 one-core virtual machines, with credentials, `--repair-delay 15s` and `--purge-delay 2s`.
Two checkers on a four-core machine loaded it together for 180 s. This is one run.

| Seconds | Fault |
|---|---|
| 5 to 150 | one clock an hour ahead |
| 8 | power loss on one machine, which drops its unsynced writes |
| 17 to 25, 39 to 46 | a partition of 6 machines from 14, and a one-way partition of 10 from 10 |
| 31, 140 | one machine paused, for 4 s and for 0.5 s |
| 50 to 175 | 2% loss, 2% reordering and 1% duplication |
| 70 | one machine loses power, and returns with an empty disk and `--bootstrap` |
| 88 to 94 | two machines cut off from the others and from the checkers |
| 102, 162 | power loss on all 20 machines at once |
| 120 to 152 | one disk fills up, and another is limited to 20 operations a second for 15 s |

| Run | Seeds | Changes of owner | Acknowledged writes | Reads | Watch events | Violations |
|---|---|---|---|---|---|---|
| 20 machines, `--tiles 96 --write-rate 300 --read-rate 250` | 94001 | 296 | 63,599 | 53,406 | 1,199,681 | 0 |
| 20 machines, `--tiles 12 --write-rate 700 --read-rate 300` | 94002 | 36 | 84,030 | 54,131 | 89,614 | 0 |
| One host, `--duration 180s`; together they injected all 36 local faults | 93001 to 93004 | 556 | 496,651 | 466,208 | 903,939 | 0 |
| One host, 150 s of `degraded` and eight other faults, at 40 writes a second so that overlaps are quiet | 93005 | 112 | 7,205 | 9,746 | 64,374 | 0 |

**Not checked.** No client can see P6 or P7. Only the runs on one host judged P8, P10, the second machine of P1, the refusal within 100 ms, watch silence, removals and reused names.
No run here had the city load or a blocked client port, and none had tiles large enough for a watch to resume with changes.

**Found by the rehearsals,** at commits a701422 to 9569c61:

- Seed 91002 reported 146 false violations. Under `foreign-directory` the checker took the other cluster's placements, whose revision was higher, for those of its own. It now ignores them.
- After a power loss on all machines, the checker's clients send dozens of watches through the first node that answers. Forwarding them fills its core, its events are late and unsettled
  for up to 26 s, and its peers find it silent. Six tiles once had no owner for 13 s, because their elections needed that node. Turning off the pacing of the event loop changed nothing.
  One run of c8d0076 recovered within 4 s; whether that was chance is unknown. **This is not fixed.**
- No scenario of watches or leases detected a renewal without one side's lease, a renewal from before the last event, or a successor that ignores a lease's extension.
  Of these four bugs, 300 seeds detected one. Each now has a scenario, which the unchanged code passed.

### 24 machines

A city of 120 tiles and 700 overlaps ran as 60 nodes on 24 one-core virtual machines, at commit 92f1f21, with credentials, an MTU of 1,500,
`--repair-delay 15s` and `--purge-delay 2s`. The checker ran on a four-core machine of its own. This is one run.

```sh
sheaf verify --topology city.json --credentials credentials --seed 8801 --tiles 96 \
  --duration 215s --write-rate 250 --read-rate 250 --purge-delay 2s
```

| Seconds | Fault |
|---|---|
| 4 to 164 | one clock an hour ahead, and one an hour behind |
| 11, 155 | power loss on one machine, which drops its unsynced writes |
| 21 to 29 | a partition of 8 machines from 16 |
| 37 to 44 | a one-way partition of 12 machines from 12 |
| 49 to 52 | one machine paused |
| from 55 | 2% loss, 2% reordering and 1% duplication |
| about 65 and 105 | the controller's machine destroyed, and then its successor's; neither was replaced. Each time, redundancy was restored within about 25 s |
| 132, 189 | power loss on all 22 remaining machines at once |
| 169 to 175 | two machines cut off from the others and from the checker |

The run had 70,272 acknowledged writes, 66,108 reads, 1,838,033 watch events, 234 changes of owner and 5,232 final reads of purged keys. No write was lost,
no deleted value returned, and no agreement was false.

**The run failed one rule.** Of 4,381 failed writes that it judged, 66 broke P5's limit of 2 s. The eight that the report lists were one stream's, forwarded across the first partition, and
failed after 2.35 s; the others were not examined. Forwarding now has one timeout for all of its attempts, and the run on 20 machines kept the limit. A local run cannot show this, because it cuts only the peer datagrams.

### One host

These runs are for the nodes of commit 5a4bd68, on a 32-core host that other work kept busy. They are 13 of 25 consecutive seeds, none of which
found a violation. *Purged* counts the final reads of deleted keys. Removing a tile or a strip, and changing a map, are not tested here.

| Flags of `sheaf verify --duration 60s --heal-timeout 45s` | Faults | Changes of owner | Writes | Reads | Purged |
|---|---|---|---|---|---|
| `--seed 3101 --machines 5 --repair-delay 1s --faults degraded,all` | 28 | 67 | 45,438 | 45,518 | 1,642 |
| `--seed 3102 --faults drain,topology-change,frozen-clock,slewed-clock,depose,move-tile,loss,isolate --repair-delay 1s --busiest-rate 600` | 22 | 29 | 81,393 | 50,995 | 161 |
| `--seed 3103 --faults rollback,wipe,cut-off-wipe,failover-rollback,partition,one-way,isolate --purge-delay 100ms` | 20 | 36 | 43,971 | 44,929 | 639 |
| `--seed 3104 --faults topology-change,slewed-clock,frozen-clock,rollback,kill,partition,loss --purge-delay 200ms` | 27 | 39 | 43,978 | 42,008 | 553 |
| `--seed 3105 --faults duel,depose,border-failover,kill,kill-all,pause,loss,one-way --purge-delay 100ms --keys 30 --write-rate 300` | 24 | 50 | 22,068 | 38,477 | 754 |
| `--seed 3106 --faults topology-change,move-tile,pause,loss --purge-delay 100ms --tiles 20 --nodes 5 --machines 5` | 37 | 101 | 64,012 | 58,073 | 2,064 |
| `--seed 3107 --duration 90s` | 29 | 81 | 72,269 | 65,374 | 88 |
| `--seed 3108 --faults topology-change,wipe,rollback,kill-all,kill,corrupt,partition,one-way,loss --repair-delay 2s` | 35 | 68 | 44,674 | 40,948 | 867 |
| `--seed 3109 --faults move-tile,wipe,rollback,duel,kill,isolate,one-way,partition --repair-delay 1s` | 32 | 56 | 44,258 | 42,136 | 663 |
| `--seed 3110 --tiles 16 --nodes 12 --machines 6 --faults destroy,late-return,dead-controller,topology-change,rollback,partition --repair-delay 2s` | 11 | 52 | 47,165 | 42,904 | 1,216 |
| `--seed 3111 --tiles 6 --nodes 3 --machines 3 --keys 2 --faults topology-change,move-tile,drain,dead-controller,wipe,declare-lost,partition,dead-machine` | 22 | 43 | 37,078 | 35,159 | 1,378 |
| `--seed 3112 --faults failover-rollback,cut-off-wipe,rollback,declare-lost,kill-all,outage,failover,late-return,partition,one-way --repair-delay 1s --machines 5` | 21 | 50 | 39,180 | 41,466 | 687 |
| `--seed 3113 --tiles 8 --nodes 4 --machines 2 --keys 20 --faults topology-change,move-tile,wipe,kill,sigterm,dead-controller,partition,loss` | 22 | 47 | 35,698 | 33,048 | 721 |

## Planted bugs

[planted-bugs-and-ci.md](planted-bugs-and-ci.md) has the latest run. These results are from before commit c8d0076, by which some of the bugs were no longer detected.

The Simulator column gives the lowest failing seed, the promise that it broke, and how many of the seeds
run failed. It stops at 1,500 seeds or about 20 failures, and any change to the code changes what a seed does. Scenarios
and Package count the failing tests in `internal/testing/sim/scenario` and in the mutated package. An empty cell in those
columns means that the check passed. `sheaf verify` ran only on the 11 bugs that have an entry, once for 30 s with seed 1;
the entry is one of the rules that it reported.

| Mutation | Bug | Simulator | Scenarios | Package | `sheaf verify` |
|---|---|---|---|---|---|
| `owner-skips-fsync` | A write is acknowledged before the owner's fsync | seed 2: P1 (20 of 43) | 7 |  |  |
| `backup-skips-fsync` | A backup acknowledges before its fsync | seed 1: P1 (20 of 23) | 63 |  |  |
| `skip-backup` | A write commits on the owner alone | seed 1: P1 (21 of 21) | 94 | 3 | P1 never lost |
| `never-refuse` | An owner without a backup accepts writes | seed 6: P5 (21 of 232) | 3 | 1 | P5 refused within 100 ms |
| `abort-not-durable` | A write fails before its abort is on disk | seed 185: P5 (5 of 1500) | its own |  |  |
| `adopt-own-log` | A candidate that has a log serves it without catching up | seed 3: P1 (21 of 81) | its own |  | P1 never lost |
| `adopt-longest-log` | A candidate prefers the longest log to the latest epoch | seed 23: panic (20 of 510) | its own | 1 |  |
| `no-fencing` | A fenced replica accepts appends of its old epoch | seed 7: P1 (20 of 117) | its own |  |  |
| `fence-not-durable` | The answer to a query of the first round counts as a fence |  | its own |  |  |
| `reuse-round` | Every election uses the same round |  | its own |  |  |
| `reuse-start-nonce` | Every start of a node has the same nonce | seed 1: progress (20 of 67) | its own |  |  |
| `unverified-majority-elects` | Any two voters are a quorum | seed 12: P3(c) (20 of 182) | its own | 4 |  |
| `unverified-voter-commits` | An unverified voter's acknowledgement commits |  | its own |  |  |
| `verify-after-catch-up` | A returning voter is verified only once it holds the header | seed 1336: P8 (1 of 1500) | its own |  |  |
| `accept-late-nonce` | A candidate counts a process that started during the election |  | its own |  |  |
| `fence-accepts-equal-number` | A replica accepts a second candidate for its fence's number | seed 2: P1 (20 of 709) | its own |  |  |
| `non-voter-campaigns` | A candidate need not be a voter of the adopted log | seed 19: progress (20 of 1291) | its own |  |  |
| `candidate-ignores-own-fence` | A candidate goes on after its own fence has risen | seed 44: P1 (20 of 476) | its own |  |  |
| `abort-takes-next-number` | An abort takes the next epoch number | seed 103: panic (14 of 1500) | its own | 1 |  |
| `inclusion-awaits-nobody` | A change to three voters commits on the owner and the new voter |  | its own | 1 |  |
| `drop-inherited-change` | A candidate takes an incomplete change of voters for complete |  | its own | 1 |  |
| `trust-incomplete-change` | An incomplete change needs no quorum of the old voters |  | its own | 1 |  |
| `unverified-ack-completes-change` | An unverified voter's acknowledgement completes a change |  | its own |  |  |
| `unverified-copy-completes-change` | An unverified voter's copy of the header completes a change |  | its own |  |  |
| `header-before-fsync` | A header is sent before the owner's fsync | seed 1: P9 (21 of 36) | its own |  |  |
| `ignore-floor` | A candidate adopts a log below a reported floor |  | its own | 1 |  |
| `ignore-placement` | A wiped replica that was released votes for an old header |  | its own | 1 |  |
| `release-forgets-fence` | A released replica accepts lower epochs | seed 81: P1 (16 of 1500) | its own |  |  |
| `redundant-before-floor` | A node reports redundancy before it stores its floors |  | its own |  |  |
| `redundant-before-catch-up` | An owner reports redundancy while a backup lacks records | seed 3: P1 (20 of 112) | its own |  |  |
| `redundant-while-unverified` | An owner reports redundancy while a voter is unverified |  | its own |  |  |
| `declaration-covers-any-process` | A declaration counts for processes that did not receive it |  | its own | 2 |  |
| `declaration-completes-exclusion` | A waiver completes a change to two voters |  | its own | 1 |  |
| `older-definition-owns` | A node with an older definition of the tile takes it over |  | its own |  |  |
| `unverified-voter-confirms` | An unverified voter confirms a read |  | its own |  |  |
| `confirm-uncommitted-abort` | A read is confirmed before an abort has committed |  | its own |  |  |
| `ignore-change-count` | Any reply of a backup confirms, even if it follows another owner | seed 16: P9 (20 of 1270) | its own |  |  |
| `unconfirmed-read` | A read does not confirm its own tile's owner | seed 8: P9 (20 of 260) | its own |  | P3a held |
| `unconfirmed-refusal` | A deposed owner fails a precondition | seed 9: P9 (21 of 427) | its own |  |  |
| `ignore-session` | A read accepts a state that lacks the writes of its session | seed 4: P4 (21 of 71) | its own |  |  |
| `ignore-neighbours-confirmation` | A read does not wait for the neighbour's confirmation | seed 315: P3(a) (5 of 1500) | its own |  | P3a held |
| `neighbour-skips-confirmation` | A neighbour reports a confirmation that it has only begun | seed 251: P3(a) (4 of 1500) | its own |  |  |
| `ignore-own-lease` | A watch reports agreement without its tile's lease | seed 377: P9 (3 of 1500) | its own |  |  |
| `ignore-neighbours-lease` | A watch reports agreement without the neighbour's lease |  | its own |  |  |
| `ignore-local-neighbours-lease` | A node that owns both tiles ignores the other tile's lease |  | its own |  |  |
| `lease-never-ends` | A lease does not expire | seed 65: P9 (18 of 1500) | its own | 1 | P3a held |
| `skip-lease-wait` | A successor serves during its predecessor's lease |  | its own | 1 |  |
| `ignore-voters-lease` | A successor waits only for the lease that it granted itself |  | its own |  |  |
| `unpaired-owners` | A deposed owner answers the neighbour's successor |  | its own |  |  |
| `cells-before-pairing` | An owner sends cells to a neighbour that it has not heard |  | its own |  |  |
| `ignore-tenures` | An exchange counts across a change of either owner |  | its own |  |  |
| `ignore-change-during-commit` | A message applies although its sender's tenure ended during the commit | seed 361: P8 (2 of 1500) | its own |  |  |
| `reuse-followers-version` | Two owners of the follower propose the same version |  | its own |  |  |
| `reuse-tenure` | A log that was created again keeps a tenure that its neighbour has seen |  | its own |  |  |
| `trust-stale-digest` | A read reuses the last agreement if the local digest is unchanged | seed 3: P3(a) (21 of 61) | 7 |  | P3a held |
| `skip-digest-check` | An echo counts as agreement whatever its digest | seed 1: P2 (21 of 31) | 7 |  | P1 supersedes |
| `share-earlier-round` | A read joins a round that began before it | seed 4: P3(b) (20 of 119) | its own |  |  |
| `confirm-one-side` | A node that owns both tiles confirms an overlap without the other side's digest | seed 9: P3(b) (13 of 1500) | its own |  |  |
| `accept-stale-proposal` | The coordinator accepts a version below its latest | seed 6: P3(c) (21 of 348) |  |  |  |
| `show-uncommitted-wide-cell` | A third tile's cell is shown before its commit | seed 8: P3(c) (20 of 78) | its own |  |  |
| `show-before-open` | A learned cell is shown before the record that opens its strip commits |  | its own |  |  |
| `no-stale-strips` | A new owner accepts writes to an open strip before its first round | seed 212: P4 (14 of 1500) | its own |  | P4 supersedes returned |
| `seal-without-cells` | A seal omits the learned cells | seed 123: P4 (3 of 1500) | its own |  |  |
| `never-seal` | A strip stays open when its neighbour is silent or its tile is handed over |  | its own |  |  |
| `snapshot-seals-strips` | A snapshot omits which strips are open | seed 196: P4 (6 of 1500) | its own |  |  |
| `snapshot-live-writes-only` | A snapshot omits superseded writes | seed 3: P1 (21 of 57) | its own |  |  |
| `forget-producers` | A snapshot omits the producers' receipts | seed 4: P2 (21 of 240) | its own |  | reused sequence |
| `storage-skips-fsync` | An append does not sync its file | seed 1: other (20 of 72) | 8 | 1 |  |
| `drop-sibling` | A join keeps one of two concurrent registers | seed 1: P3(b) (21 of 25) | 1 | 2 | P1 never lost |
| `wrong-restriction-map` | Restriction maps are composed in the wrong order | seed 5: P3(a) (21 of 95) |  | 1 |  |
| `ignore-gossip-budget` | Gossip has no byte budget | seed 10: P6 (20 of 539) | 1 |  |  |
| `reuse-cipher-nonce` | Every datagram is encrypted under the same nonce |  |  | 1 |  |
| `accept-replays` | A datagram is accepted twice |  |  | 3 |  |

Of these 73, the simulator detects 42, the scenarios 69 and the packages' tests 19. Only a scenario detects 21: most rules of an election
matter only when several faults coincide. A local `sheaf verify` cannot lose an unsynced write or see peer traffic.

These 35 more bugs concern the cluster state, the controller and the purge. Only the check that is named ran on each.

| Mutation | Bug | Detected by |
|---|---|---|
| `create-state-without-owner` | New nodes that are a majority of their file create a cluster state | its own scenario |
| `create-state-without-majority` | A minority of the nodes creates a cluster state | its own scenario |
| `file-overrides-state` | A node owns a tile by its file although a peer has a cluster state | its own scenario |
| `state-not-stored` | A node installs a revision without storing it | its own scenario |
| `keep-old-definition` | An owner keeps serving a tile that a generation has redefined | simulator, seed 3: P8 (20 of 79) |
| `redundant-without-state` | A node reports redundancy before it has the present revision | its own scenario |
| `append-ignores-revision` | A backup takes records that its revision does not define | its own scenario |
| `revive-removed-tile` | A tile that is added again adopts the log of the removed one | its own scenario |
| `remove-voter-without-partner` | A voter is removed although a remaining one has not answered | its own scenario |
| `late-ack-hides-silence` | A late acknowledgement keeps a dead replica from being reported | its own scenario |
| `keep-abandoned-copy` | A replica that is no longer placed keeps its partial copy | its own scenario |
| `follow-released-owner` | A replica follows a released owner for ever | its own scenario |
| `notify-only-new-tree` | A generation spreads only over the tree of its own nodes | its own scenario |
| `spread-uncommitted-revision` | The controller spreads a revision before its commit | its own scenario |
| `two-uncommitted-revisions` | The controller proposes a revision while another is uncommitted | simulator, seed 3: panic (20 of 143) |
| `apply-on-any-base` | A generation replaces another than the one against which it was checked | its own scenario |
| `replace-needed-voter` | The controller replaces a replica without keeping two ready voters | its own scenario |
| `replicas-share-machine` | The controller puts two replicas of a tile on one machine | simulator, seed 19: cluster state (20 of 188) |
| `never-repair` | The controller never replaces a silent replica | simulator, seed 3: P10 (20 of 140) |
| `added-field-redefines-all` | Adding a field redefines every overlap | simulator, seed 3: cluster state (20 of 224) |
| `delta-skips-placement` | A delta lacks the placements of its first revision | simulator, seed 67: cluster state (20 of 352) |
| `never-search-state` | A node whose reports get no answer asks no other node | its own scenario |
| `unverified-bound` | A bound counts although the digests differ | its own scenario |
| `watermark-ignores-neighbours` | A watermark is the tile's own promise | its own scenario |
| `watermark-before-cells` | A watermark enters the log before the learned cells that it covers | its own scenario |
| `write-below-promise` | A write's timestamp ignores the promise | its own scenario |
| `join-without-promise` | A tile that joins a strip writes before it inherits a promise | its own scenario |
| `found-removed-strip` | The tiles of a strip that is added again count as its founders | its own scenario |
| `forget-earlier-promise` | A tile that joins a strip again hides its earlier promise | its own scenario |
| `snapshot-omits-promise` | A snapshot omits the promise and the watermark | its own scenario |
| `accept-below-watermark` | A tile accepts an unknown write below its watermark | its own scenario |
| `purge-conflict` | A delete is purged together with a concurrent value | its own scenario |
| `unchecked-clock` | A promise follows the owner's clock alone | its own scenario |
| `write-drops-floor` | The record of a write omits the floor of its key | its own scenario |
| `watch-misses-removal` | A watch lists changes although a purged cell has been removed since | its own scenario |
