# Journal

Each file records one decision, with the options that lost and the failures on the way. A file describes the code at the time of its
decision; [the manual](../README.md#manual) describes the present.
Many entries use earlier terms: *tenure* for an owner epoch, a log's *floor* for its minimum epoch, *snapshot* for a log rewrite or an exchange's view,
*stamp* for a request time, and *edge* for an overlap's endpoint.

| File | Subject |
|---|---|
| [agreement-latency](agreement-latency.md) | From a commit to the agreed event |
| [agreement](agreement.md) | One exchange for gossip and agreement |
| [balancing](balancing.md) | Placing nodes by their load |
| [baseline](baseline.md) | Baseline |
| [batching-loopback](batching-loopback.md) | The client's hold on loopback |
| [batching](batching.md) | Batching on one-core machines |
| [black-box-checker](black-box-checker.md) | The black-box checker |
| [cell-layout](cell-layout.md) | The memory behind a write |
| [client-api](client-api.md) | The client API: what a write and an event cost outside the node |
| [client-connections](client-connections.md) | Client connections: evict instead of queueing |
| [client-decoding](client-decoding.md) | Decoding responses in the Go client |
| [client-failover](client-failover.md) | How the Go client follows a tile's owner |
| [client-writes](client-writes.md) | The Go client's write path |
| [cluster-identity](cluster-identity.md) | The cluster's identity, its creation, and addresses |
| [cluster-status](cluster-status.md) | Cluster status: a tree that lists only the silent nodes |
| [concurrent-applies](concurrent-applies.md) | Two operators who apply the same generation |
| [congestion](congestion.md) | Congestion control for repair |
| [contended-keys](contended-keys.md) | A key that all tiles write at once |
| [control-api](control-api.md) | The server and the client under a changing topology |
| [controller](controller.md) | The controller |
| [dashboard-evidence](dashboard-evidence.md) | One rule for "agreed" on the dashboard |
| [dashboard](dashboard.md) | Dashboard |
| [dense-edge](dense-edge.md) | The dense layout outside the core: loop pacing, compression and collections |
| [dense-failover](dense-failover.md) | The failover of a machine with 40 tiles |
| [dense-tail](dense-tail.md) | The tail of the dense layout |
| [end-to-end-tests](end-to-end-tests.md) | End-to-end tests and the recovery targets |
| [failover-measurement](failover-measurement.md) | Measuring failover |
| [failure-detection](failure-detection.md) | Detect failures on demand |
| [false-calm](false-calm.md) | False calm |
| [fault-injection](fault-injection.md) | Injecting the faults of a machine that keeps running |
| [final-check](final-check.md) | The independent check |
| [first-use](first-use.md) | First use |
| [floor-probes](floor-probes.md) | The floor, measured in the same run |
| [forgetting-producers](forgetting-producers.md) | Forgetting producers |
| [forwarding](forwarding.md) | Forwarding: one hop, batches of writes, and expiries on the forwarder's clock |
| [freeing-space](freeing-space.md) | Memory and disk that follow the live state |
| [gossip-scheduler](gossip-scheduler.md) | Sharing a scarce gossip budget |
| [gossip-storms](gossip-storms.md) | The traffic after a partition heals |
| [gtfs-identity](gtfs-identity.md) | Matching a GTFS feed to the deployed topology |
| [gtfs-names](gtfs-names.md) | Stable names and silent misreads in the GTFS import |
| [health](health.md) | A node that answers, and serves badly |
| [hedging](hedging.md) | Hedging against sending to both backups |
| [identities-and-departures](identities-and-departures.md) | Identities of names, and tiles that leave a strip |
| [incomplete-stop](incomplete-stop.md) | A SIGSTOP that never completes |
| [json-responses](json-responses.md) | JSON responses |
| [learned-cells](learned-cells.md) | Show a neighbour's cells before logging them |
| [live-topology](live-topology.md) | A process whose topology changes while it runs |
| [load-generator](load-generator.md) | The load generator |
| [local-cluster](local-cluster.md) | Running many nodes on one host |
| [log-compression](log-compression.md) | Compressing the log |
| [log-snapshots](log-snapshots.md) | Snapshots are written into the log |
| [memory-limit](memory-limit.md) | A memory limit for the node |
| [migration](migration.md) | Migrating stored format 1 |
| [mixing](mixing.md) | Mixing on long strips |
| [moving-trains](moving-trains.md) | A workload of moving trains |
| [multiplexed-calls](multiplexed-calls.md) | Reads and watches without HTTP/2 |
| [one-connection](one-connection.md) | One connection for writes, reads and watches |
| [open-wide-strips](open-wide-strips.md) | Showing a wide strip's cells before their commit |
| [overload](overload.md) | Overload: a shared window, and eviction of clients that stop reading |
| [ownership](ownership.md) | One log for each tile, and owners that confirm |
| [packed-node](packed-node.md) | Making a packed node faster |
| [packed-tail](packed-tail.md) | The slowest 1% of the packed city |
| [page-faults](page-faults.md) | The first touch of a page |
| [peer-addresses](peer-addresses.md) | Peer addresses that change, and the source of packets |
| [peer-comparison](peer-comparison.md) | Comparing with etcd, NATS and Valkey |
| [placement](placement.md) | Placing tiles so that overlaps lie inside a node |
| [planted-bugs](planted-bugs.md) | Planted bugs |
| [prepared-rounds](prepared-rounds.md) | Starting a watch's round while the write commits |
| [prototypes](prototypes/README.md) | Prototypes of a cheaper write path |
| [purging](purging.md) | Purge with one watermark for each strip |
| [reconciliation](reconciliation.md) | Finding differing cells after a restart |
| [recovery-time](recovery-time.md) | The time to restart a node |
| [reference-layout](reference-layout.md) | The city on 1,000 machines |
| [replication-cost](replication-cost.md) | The packets and bytes of replication |
| [restart-topology-check](restart-topology-check.md) | A restart checks the topology as a reload does |
| [restored-checks](restored-checks.md) | Restoring loosened checks |
| [resumed-watches](resumed-watches.md) | Watches and logs at a new owner |
| [review](review.md) | Review: what the simulator could not see |
| [roofline](roofline.md) | The roofline of one large machine |
| [sheaf-research](sheaf-research.md) | What the design takes from the literature |
| [simulator-cluster-state](simulator-cluster-state.md) | Simulating the cluster state and the controller |
| [simulator-failover](simulator-failover.md) | The simulator against replication by tile |
| [simulator-reconfiguration](simulator-reconfiguration.md) | Why a million seeds missed two lost writes |
| [simulator](simulator.md) | The simulator, and what it found |
| [slow-handover](slow-handover.md) | A planned handover behind slow commits |
| [sparse-tail](sparse-tail.md) | The tail of the sparse layouts |
| [stalled-moves-and-creations](stalled-moves-and-creations.md) | A move that never ended, and a replica that was never dropped |
| [storage](storage.md) | Storage: a preallocated segment log |
| [storms-after-failover](storms-after-failover.md) | Storms after the move to replication by tile |
| [suspend-clock](suspend-clock.md) | A clock that counts suspends |
| [topology-analysis](topology-analysis.md) | Checking and calibrating loops, and measuring connectivity |
| [topology-generation](topology-generation.md) | Generated cities, backup placement and GTFS import |
| [topology-loading](topology-loading.md) | Loading the topology in every node |
| [transport](transport.md) | Transport: encrypted datagrams on one socket |
| [typescript-client](typescript-client.md) | The TypeScript client |
| [verifying-controller-and-purge](verifying-controller-and-purge.md) | Verifying the controller and the purge from outside |
| [verifying-failover](verifying-failover.md) | Verifying failover from outside |
| [verifying-identity](verifying-identity.md) | Verifying removals and identities from outside |
| [voters-and-disks](voters-and-disks.md) | Joint changes of voters, disk IDs and floors |
| [wake-ups](wake-ups.md) | The daemon: wake-ups are the cost |
| [watch-clock](watch-clock.md) | The age of a watch event under clock slew |
| [watch-cost](watch-cost.md) | What a watch costs |
| [write-deadline](write-deadline.md) | One path and one deadline for a write |
| [write-path](write-path.md) | A faster write path |
| [write-stages](write-stages.md) | The stages of a write on a large machine |

## Decisions since 6f7d712

| File | Subject |
|---|---|
| [bias-of-readings](decisions/bias-of-readings.md) | Biases come from paired readings and a fit with most tiles held at zero |
| [bounded-unlogged-cells](decisions/bounded-unlogged-cells.md) | A tile shows at most 256 KiB of cells that it has not logged |
| [client-routing](decisions/client-routing.md) | Clients judge a tile at a node |
| [concurrent-ci](decisions/concurrent-ci.md) | CI runs its steps concurrently |
| [copies-and-names](decisions/copies-and-names.md) | A name belongs to the process at its listed address (K177) |
| [counted-memory](decisions/counted-memory.md) | Memory is counted and reserved |
| [counted-stream-buffers](decisions/counted-stream-buffers.md) | The request buffers of HTTP/2 are counted from its frames |
| [dashboard-focus](decisions/dashboard-focus.md) | The dashboard of a large cluster surveys its focus |
| [district-watch](decisions/district-watch.md) | A district gets a wide strip from one overlap, and the others prove that it suffices |
| [drain-needs-its-voters-reports](decisions/drain-needs-its-voters-reports.md) | A drain counts only replicas that have reported since it began |
| [exclusive-claims](decisions/exclusive-claims.md) | The oldest tile of a strip decides its claims |
| [expected-identity](decisions/expected-identity.md) | The identity comes from outside the directory (K13, K96) |
| [expiry](decisions/expiry.md) | Every tile expires every value, by its own elapsed time |
| [fake-clock-for-server-tests](decisions/fake-clock-for-server-tests.md) | The server's and the client's tests run on a fake clock |
| [fenced-forced-removal](decisions/fenced-forced-removal.md) | A forced removal needs a declaration, and keeps what it abandons |
| [finalization-latch](decisions/finalization-latch.md) | The finalization travels ahead of the data that needs it |
| [gtfs-express-runs](decisions/gtfs-express-runs.md) | Which track an express run uses (K183) |
| [hedged-writes](decisions/hedged-writes.md) | A gRPC hedging policy cannot be made safe for writes at the server |
| [indexed-topology](decisions/indexed-topology.md) | The stored topology is a list of indexed blocks |
| [intended-placement](decisions/intended-placement.md) | Replicas return after a repair |
| [issued-producer-ranges](decisions/issued-producer-ranges.md) | Each log of a tile's name has its own range of producer IDs |
| [kubernetes](decisions/kubernetes.md) | The StatefulSet, and DNS outages (K193) |
| [large-cluster-control](decisions/large-cluster-control.md) | The controller and the commands at 20,000 tiles |
| [long-fork-history](decisions/long-fork-history.md) | 4,096 restarts instead of 32 (K160, K174, K175) |
| [memory-snapshots](decisions/memory-snapshots.md) | K203: a virtual machine that is reverted with its memory can lose an acknowledged write |
| [missing-base](decisions/missing-base.md) | A file without a base is an edit of generation 1 (K15) |
| [named-tokens](decisions/named-tokens.md) | Named tokens and the history of changes |
| [needless-failovers](decisions/needless-failovers.md) | Failovers in the regional layout without a fault |
| [ordered-agreement](decisions/ordered-agreement.md) | Agreed versions keep each writer's order (P3(d), K178) |
| [outage-method](decisions/outage-method.md) | Timing an outage without multiplying the load |
| [overdue-confirmations](decisions/overdue-confirmations.md) | A renewal does not wait for an overdue confirmation (K186) |
| [readings](decisions/readings.md) | A reading is a write without a floor |
| [relays](decisions/relays.md) | A failed link between two sites is bypassed below the link layer |
| [repeated-replies](decisions/repeated-replies.md) | A repeated reply is no sample of the round trip |
| [replacement-notice](decisions/replacement-notice.md) | A replaced cluster is told by a notice, not by a handshake |
| [restore-into-new-tiles](decisions/restore-into-new-tiles.md) | A restore replaces the new cluster's tiles |
| [rolled-back-hosts](decisions/rolled-back-hosts.md) | What a restore of directories can still get wrong (K9, K99, K148) |
| [rotation](decisions/rotation.md) | Rotation of tokens, the cluster key and certificates |
| [site-failover](decisions/site-failover.md) | The outage of a killed machine, and of a lost site |
| [site-latency](decisions/site-latency.md) | What a write across sites waited for |
| [sites](decisions/sites.md) | Sites change the placement, not the commit rule |
| [snapshot-convert](decisions/snapshot-convert.md) | Convert stopped directories offline, and delete the migration protocol (K10, K98) |
| [snapshot-cut](decisions/snapshot-cut.md) | A snapshot is log prefixes, own tails and floors (P14, K179) |
| [snapshot-memory](decisions/snapshot-memory.md) | Snapshots without a compiled topology |
| [temporary-replicas](decisions/temporary-replicas.md) | Four voters in two sites while the third is down |
| [two-lost-disks](decisions/two-lost-disks.md) | Two lost disks wait for an operator (K180) |
| [write-cost](decisions/write-cost.md) | What a healthy write costs |

## Records of runs

| File | Subject |
|---|---|
| [cost-of-fixes](measurements/cost-of-fixes.md) | The cost of the fixes between 94a9312 and 6f7d712 |
| [site-kill](measurements/site-kill.md) | A killed site in the regional layout on one host |
| [city-layouts](measurements/city-layouts.md) | The dense, sparse and packed city at 7e5aafe, beside earlier releases |
| [dense-city](measurements/dense-city.md) | The dense city, beside earlier releases |
| [false-calm](measurements/false-calm.md) | False calm |
| [gossip-storms](measurements/gossip-storms.md) | Gossip storms |
| [mixing](measurements/mixing.md) | Mixing |
| [performance-cluster](measurements/performance-cluster.md) | Performance on many machines |
| [performance-control](measurements/performance-control.md) | Performance of the controller |
| [performance-failover](measurements/performance-failover.md) | Performance of failover |
| [performance-growth](measurements/performance-growth.md) | Growth |
| [performance-operations](measurements/performance-operations.md) | Performance of single operations |
| [performance-packed](measurements/performance-packed.md) | Performance on one machine |
| [performance-peers](measurements/performance-peers.md) | Against etcd, NATS and Valkey |
| [unhealthy-machines](measurements/unhealthy-machines.md) | A slow disk and a lossy link |
| [verification](measurements/verification.md) | Runs of `sheaf verify` and of the planted bugs |

## Bugs

| File | Subject |
|---|---|
| [candidate-cannot-fetch](candidate-cannot-fetch.md) | A candidate that could not fetch kept its tile without an owner |
| [client-port-after-a-check](client-port-after-a-check.md) | A blocked client port was found late after a health check |
| [clock-jump-after-frozen-clock](clock-jump-after-frozen-clock.md) | The verifier's frozen clock jumped after the fault had ended |
| [cloned-format-1-directory](cloned-format-1-directory.md) | A format 1 directory of a cloned cluster replaced the logs |
| [converted-directory-in-upgrade](converted-directory-in-upgrade.md) | One converted directory took over an upgrade from format 1 |
| [creation-beside-drained-machine](creation-beside-drained-machine.md) | A new tile waited for a failed machine while a drained one ran |
| [damaged-last-block](damaged-last-block.md) | Damage to a log's last block lost no write |
| [declaration-shrinks-witness-quorum](declaration-shrinks-witness-quorum.md) | `declare-lost` left too few witnesses of the cluster state |
| [delayed-health-queries](delayed-health-queries.md) | Delayed health queries kept an idle cluster checking |
| [disk-id-before-start](disk-id-before-start.md) | A checkpoint before the replicas' start stored disk ID 0 |
| [disk-use-after-replica-lag](disk-use-after-replica-lag.md) | The test of bounded disk use failed on a busy host |
| [dropped-planted-bugs](dropped-planted-bugs.md) | KT4: three planted bugs had left the catalog |
| [empty-node-on-full-disk](empty-node-on-full-disk.md) | An empty node exited on a full disk |
| [empty-stale-read](empty-stale-read.md) | K29: an empty stale read passed as agreed |
| [epoch-gap-exceeds-margin](epoch-gap-exceeds-margin.md) | A reused overlap name agreed on a lower version after restarts |
| [escaped-apply-summary](escaped-apply-summary.md) | apply printed its summary in quotes, with an escaped newline |
| [exited-node-holds-removed-tile](exited-node-holds-removed-tile.md) | A node that had exited still blocked a tile's name |
| [files-deleted-during-allocation](files-deleted-during-allocation.md) | A node exited if its files were deleted during an allocation |
| [fork-without-branches](fork-without-branches.md) | Copies from around an upgrade overwrote logs that had no branch |
| [former-owner-down-during-upgrade](former-owner-down-during-upgrade.md) | A machine that was down during an upgrade from format 1 lost its tiles' writes |
| [forwarded-read-at-cut-off-owner](forwarded-read-at-cut-off-owner.md) | A forwarded read waited 2.7 s for a cut-off owner |
| [forwarded-watch-lost-parts](forwarded-watch-lost-parts.md) | K20: a forwarded Go watch lost the first parts of a large event |
| [frozen-node-over-http1](frozen-node-over-http1.md) | A call of a frozen node was repeated over HTTP/1, and hung |
| [gtfs-mirrored-station](gtfs-mirrored-station.md) | K91: an extended import put a new station on the wrong side of its neighbour |
| [gtfs-other-routes-stops](gtfs-other-routes-stops.md) | K89: a bus stop merged or split rail stations |
| [gtfs-wrong-tracks](gtfs-wrong-tracks.md) | K35: the GTFS import made short and duplicate tracks |
| [k10-foreign-format-1-directory](k10-foreign-format-1-directory.md) | K10: a format 1 directory of another cluster replaced the logs |
| [k100-base-of-discarded-history](k100-base-of-discarded-history.md) | K100: a file from before a restore passed as current |
| [k101-history-below-its-promise](k101-history-below-its-promise.md) | K101: `atVersion` kept less history than promised under a small memory limit |
| [k102-machine-dials-its-own-address](k102-machine-dials-its-own-address.md) | K102: `sheaf machine` started only its first node after a renumbering |
| [k103-tiles-moved-to-exhausted-node](k103-tiles-moved-to-exhausted-node.md) | K103: tiles were moved to a node at its memory limit |
| [k104-witness-advice](k104-witness-advice.md) | K104: status hid the wait for witnesses, and the advice to declare a machine lost looped |
| [k105-versions-beyond-margin](k105-versions-beyond-margin.md) | K105: restarts without a controller lowered a reused overlap's version |
| [k106-abandoned-delete](k106-abandoned-delete.md) | K106: a deleted value returns after `--abandon-writes` |
| [k107-tile-removed-without-a-record](k107-tile-removed-without-a-record.md) | K107: a retry committed again on the successor of a tile that 94a9312 had removed |
| [k108-full-backup-stops-writes](k108-full-backup-stops-writes.md) | K108: a backup at its memory limit stops its tiles' writes |
| [k109-rejoined-strip](k109-rejoined-strip.md) | K109: a tile that joined a strip again showed its older value over its newer write |
| [k11-former-machines-elect](k11-former-machines-elect.md) | K11: former machines formed a second cluster |
| [k110-advised-stamp-repeats](k110-advised-stamp-repeats.md) | K110: a restarted program got its previous process's producer ID |
| [k111-proxy-repeat-on-reused-tile](k111-proxy-repeat-on-reused-tile.md) | K111: both clients applied a write twice if a proxy repeated it after its tile was added again |
| [k112-grpc-policy-repeats-write](k112-grpc-policy-repeats-write.md) | K112: a gRPC retry policy applied a write twice |
| [k113-overlap-named-constructor](k113-overlap-named-constructor.md) | K113: a TypeScript watch could not name an overlap called "constructor" |
| [k114-repair-beside-drained-machine](k114-repair-beside-drained-machine.md) | K114: a dead machine was not replaced by a running, drained one |
| [k115-shape-ends-before-station](k115-shape-ends-before-station.md) | K115: a track was shorter than the distance of its stations |
| [k116-new-branch-of-junction](k116-new-branch-of-junction.md) | K116: an extended import gave a junction's new branch a wrong length |
| [k117-write-error-without-outcome](k117-write-error-without-outcome.md) | K117: errors of `sheaf put` and `sheaf delete` lacked their outcome |
| [k118-replacing-one-of-two-machines](k118-replacing-one-of-two-machines.md) | K118: two procedures for new addresses failed as written |
| [k119-merges-of-format-1](k119-merges-of-format-1.md) | K119: `--extend` refused a merged topology of the first release |
| [k12-removed-tile-still-served](k12-removed-tile-still-served.md) | K12: a removed tile acknowledged writes under a reused name |
| [k120-removal-shown-before-stored](k120-removal-shown-before-stored.md) | K120: a tile's name was freed before its replicas had stored the removal |
| [k121-rejoin-through-lagging-neighbour](k121-rejoin-through-lagging-neighbour.md) | K121: a tile that joined a strip again reported agreement without its own write |
| [k122-rejoin-waits-for-third-tile](k122-rejoin-waits-for-third-tile.md) | K122: a tile that joins a strip again waits for all of the strip's tiles |
| [k123-purge-during-departure](k123-purge-during-departure.md) | K123: a delete that was purged during a departure was forgotten |
| [k124-abandonment-ends-joins](k124-abandonment-ends-joins.md) | K124: `--abandon-writes` ended the joins of tiles without cells |
| [k125-restore-remedy](k125-restore-remedy.md) | K125: the manual's remedy for an unrestored directory failed after a topology change |
| [k126-repeated-preload](k126-repeated-preload.md) | K126: a return that did not fit in memory was repeated without end |
| [k127-apply-beyond-memory-limit](k127-apply-beyond-memory-limit.md) | K127: an apply loads a second copy of a tile beyond the memory limit |
| [k128-outgoing-voter-of-removed-tile](k128-outgoing-voter-of-removed-tile.md) | K128: a new controller omitted an outgoing voter from a removed tile's holders |
| [k129-old-copy-revives-removed-tile](k129-old-copy-revives-removed-tile.md) | K129: an old copy of a directory revived a removed tile |
| [k13-foreign-cluster](k13-foreign-cluster.md) | K13: cells and writes crossed between two clusters |
| [k130-recalibration-refuses-writes](k130-recalibration-refuses-writes.md) | K130: a recalibration makes a tile refuse writes to a busy border |
| [k131-false-agreement-after-rejoin](k131-false-agreement-after-rejoin.md) | K131: two false agreements around a tile that joined a strip again |
| [k132-late-batches](k132-late-batches.md) | K132: Go writes left the connection's queue after RetryTimeout |
| [k133-few-merged-stations](k133-few-merged-stations.md) | K133: `--extend` added stations that the first release had merged |
| [k135-dead-paired-holder-blocks-removal](k135-dead-paired-holder-blocks-removal.md) | K135: removing a dead node needs `--abandon-writes` for a tile removal that it has stored |
| [k136-discarded-nodes-serve-after-heal](k136-discarded-nodes-serve-after-heal.md) | K136: nodes that ran on through a restore serve a removed tile after the heal |
| [k14-client-followed-another-cluster](k14-client-followed-another-cluster.md) | K14: a client moved to another cluster |
| [k140-floor-above-watermark](k140-floor-above-watermark.md) | K140: a tile did not pass on a delete that it held only as a floor |
| [k141-removal-exhausts-memory](k141-removal-exhausts-memory.md) | K141: the removal of a machine hands its tile to a backup that cannot hold it |
| [k142-unconfirmed-witness-after-creation](k142-unconfirmed-witness-after-creation.md) | K142: a disk loss soon after the cluster's creation left no controller |
| [k143-new-station-beside-merged-ones](k143-new-station-beside-merged-ones.md) | K143: `--extend` mistakes a new station beside merged ones |
| [k144-repair-reserves-removed-name](k144-repair-reserves-removed-name.md) | K144: a removal during a repair reserves the tile's name |
| [k145-concurrent-handovers](k145-concurrent-handovers.md) | K145: two handovers at once delay their overlap's agreement |
| [k146-owner-of-discarded-history](k146-owner-of-discarded-history.md) | K146: an owner that ran on through a restore replaced the restored logs |
| [k147-reads-at-cut-off-node](k147-reads-at-cut-off-node.md) | K147: reads stayed at a node that was cut off |
| [k148-trusted-disk-after-handovers](k148-trusted-disk-after-handovers.md) | K148: `--trust-local-disk` did not keep a later directory after a stop with SIGTERM |
| [k149-recreated-log-lowers-versions](k149-recreated-log-lowers-versions.md) | K149: agreed versions fell after `--recreate-lost-logs` |
| [k15-outdated-file](k15-outdated-file.md) | K15: a second operator's file reverted the first one's change |
| [k150-move-refuses-writes](k150-move-refuses-writes.md) | K150: a planned move refuses writes to a border with many unlogged cells |
| [k151-watch-at-deposed-owner](k151-watch-at-deposed-owner.md) | K151: a watch stayed at a deposed owner that was cut off |
| [k152-busy-strip-keeps-others-open](k152-busy-strip-keeps-others-open.md) | K152: one busy strip kept a tile's other strips open |
| [k153-trusted-disk-on-three-machines](k153-trusted-disk-on-three-machines.md) | K153: `--trust-local-disk` did not recover three machines from two lost disks |
| [k154-status-hides-lost-cluster-state](k154-status-hides-lost-cluster-state.md) | K154: status did not say that all replicas of the cluster state were lost |
| [k155-recreated-neighbours-agree](k155-recreated-neighbours-agree.md) | K155: recreated tiles agreed on an empty strip whose cells had survived |
| [k156-busy-strip-never-purges](k156-busy-strip-never-purges.md) | K156: a busy wide strip with loops never purged |
| [k157-forgotten-session](k157-forgotten-session.md) | K157: a read across the end of an outage made a client forget its session |
| [k158-purge-loses-conflict](k158-purge-loses-conflict.md) | K158: a purge removed a delete that conflicted with a value |
| [k159-cut-tree-link-stops-purges](k159-cut-tree-link-stops-purges.md) | K159: one cut link of a strip's spanning tree stops its purges |
| [k16-calls-without-token](k16-calls-without-token.md) | K16: calls without a token exhausted memory |
| [k160-old-copy-stops-its-tiles](k160-old-copy-stops-its-tiles.md) | K160: an old copy stops its tiles |
| [k161-absent-witness](k161-absent-witness.md) | K161: the cluster state waits for one absent machine |
| [k162-interrupted-removal](k162-interrupted-removal.md) | K162: an interrupted removal refuses new producers |
| [k163-restarts-without-controller](k163-restarts-without-controller.md) | K163: agreement waits for a controller after many restarts |
| [k164-join-after-abandonment](k164-join-after-abandonment.md) | K164: a join after an abandonment waits for a third tile |
| [k165-unread-stream-buffers](k165-unread-stream-buffers.md) | K165: HTTP/2 buffers exceed the clients' share of memory |
| [k166-large-write-to-silent-node](k166-large-write-to-silent-node.md) | K166: a large Go write outlasts `ResponseTimeout` |
| [k167-owner-replaces-excluded-log](k167-owner-replaces-excluded-log.md) | K167: an owner that ran on through a restore replaced the log of a replica that it had excluded |
| [k168-retry-on-recreated-tile](k168-retry-on-recreated-tile.md) | K168: a retry committed again after `--recreate-lost-logs` |
| [k169-client-port-after-long-check](k169-client-port-after-long-check.md) | K169: a blocked client port is found late after a long health check |
| [k17-removed-node-readmitted](k17-removed-node-readmitted.md) | K17: a recovering node admitted a node that was removed long before |
| [k170-bulk-write-delays-purges](k170-bulk-write-delays-purges.md) | K170: a bulk write delays purges |
| [k171-long-strip-delays-purges](k171-long-strip-delays-purges.md) | K171: purges on a long strip take more than 45 s |
| [k172-client-port-with-node-down](k172-client-port-with-node-down.md) | K172: a blocked client port gets no verdict while a machine is down |
| [k173-failed-reads-stall-other-tile](k173-failed-reads-stall-other-tile.md) | K173: failed reads of one tile stall a TypeScript client's writes of another |
| [k174-discarded-owner-refills-voter](k174-discarded-owner-refills-voter.md) | K174: an owner that ran on through a restore refills an emptied voter |
| [k175-running-replica-shown-unreachable](k175-running-replica-shown-unreachable.md) | K175: the status shows a running replica as unreachable |
| [k176-long-heartbeat-keeps-cut-off-owner](k176-long-heartbeat-keeps-cut-off-owner.md) | K176: a TypeScript watch with a long heartbeat interval stays at a cut-off owner |
| [k23-renamed-overlap](k23-renamed-overlap.md) | K23: a renamed overlap kept its old definition |
| [k24-cut-response-through-nginx](k24-cut-response-through-nginx.md) | K24: a cut response through nginx counted as complete |
| [k25-browser-repeated-write](k25-browser-repeated-write.md) | K25: a committed write was reported as refused in a browser |
| [k26-retry-after-removed-name](k26-retry-after-removed-name.md) | K26: the retry of a committed request was reported as refused |
| [k27-dropped-predecessor](k27-dropped-predecessor.md) | K27: a request overtook a refused predecessor |
| [k28-precondition-within-request](k28-precondition-within-request.md) | K28: a precondition ignored the earlier writes of its request |
| [k30-stop-advice-evidence](k30-stop-advice-evidence.md) | K30: stop advice lacked evidence about the remaining voters |
| [k30-stop-advice](k30-stop-advice.md) | K30: advice to stop a machine that a tile needed |
| [k31-machine-swap](k31-machine-swap.md) | K31: a swap of machines passed through two replicas |
| [k33-readiness](k33-readiness.md) | K33: ready without an owner |
| [k34-follower-residuals](k34-follower-residuals.md) | K34: the energy omitted what only a follower knew |
| [k36-topology-get-printed-old-generation](k36-topology-get-printed-old-generation.md) | K36: topology get printed a cut-off node's old generation |
| [k37-dashboard-omissions](k37-dashboard-omissions.md) | K37: the dashboard denied what exists, and showed old agreements without their age |
| [k38-repeated-key-broadcast](k38-repeated-key-broadcast.md) | K38: a request that repeated one key allocated 1.4 GB |
| [k39-format-1-copy-stops-nodes](k39-format-1-copy-stops-nodes.md) | K39: a format 1 copy stopped the healthy nodes |
| [k4-abandoned-write-overwrote-batch](k4-abandoned-write-overwrote-batch.md) | K4: an abandoned write overwrote a later batch |
| [k40-format-2-min-epoch](k40-format-2-min-epoch.md) | K40: a minimum epoch of format 2 stopped a tile with a reused name |
| [k43-readded-node-exits](k43-readded-node-exits.md) | K43: a node that was added again exited as removed |
| [k44-failed-disk-not-excluded](k44-failed-disk-not-excluded.md) | K44: a voter with a failed disk was never excluded |
| [k45-cut-link-and-restart](k45-cut-link-and-restart.md) | K45: a cut link and a restart stopped a tile |
| [k47-oversized-internal-records](k47-oversized-internal-records.md) | K47: internal records that never committed |
| [k48-maintenance-loses-to-writes](k48-maintenance-loses-to-writes.md) | K48: maintenance lost to sustained large writes |
| [k5-reused-strip-or-field](k5-reused-strip-or-field.md) | K5: a write to a strip or field that was added again vanished |
| [k51-replica-views](k51-replica-views.md) | K51: reads at a backup kept a copy of the tile each |
| [k51-uncounted-client-memory](k51-uncounted-client-memory.md) | K51: clients held memory outside every limit |
| [k52-state-above-memory-limit](k52-state-above-memory-limit.md) | K52: a node whose state exceeded its memory limit was killed |
| [k53-creation-stalls](k53-creation-stalls.md) | K53: an added tile was never created |
| [k54-unreachable-after-renumbering](k54-unreachable-after-renumbering.md) | K54: nodes were out of reach after a change of addresses |
| [k55-nodes-verified-by-host](k55-nodes-verified-by-host.md) | K55: nodes verified each other by host |
| [k56-interrupted-apply](k56-interrupted-apply.md) | K56: an interrupted change took effect, and two changes delayed each other |
| [k57-join-outside-tree](k57-join-outside-tree.md) | K57: a joining tile waited for one particular neighbour |
| [k58-open-strip-of-absent-neighbour](k58-open-strip-of-absent-neighbour.md) | K58: a third tile unsettled a healthy border after a failover |
| [k59-owner-cannot-report](k59-owner-cannot-report.md) | K59: no repair while the owner could not reach the controller |
| [k6-departure-loses-watermark](k6-departure-loses-watermark.md) | K6: a purged value returned after tiles left its strip |
| [k60-restore-from-rolling-backup](k60-restore-from-rolling-backup.md) | K60: a cluster restored from a rolling backup had no working controller |
| [k61-clients-kept-isolated-node](k61-clients-kept-isolated-node.md) | K61: clients stayed at a node that was cut off |
| [k62-slow-transfers-aborted](k62-slow-transfers-aborted.md) | K62: the Go client aborted transfers that were progressing |
| [k63-forwarding-deadlines](k63-forwarding-deadlines.md) | K63: forwarded reads and large writes outlasted their deadlines |
| [k64-two-voters-on-one-machine](k64-two-voters-on-one-machine.md) | K64: two voters on one machine |
| [k65-late-acknowledgements](k65-late-acknowledgements.md) | K65: writes were accepted although no disk could commit them |
| [k66-late-go-writes](k66-late-go-writes.md) | K66: queued Go writes started after their cancellation and after RetryTimeout |
| [k67-refusing-strip-blocked-others](k67-refusing-strip-blocked-others.md) | K67: a refusing strip held up a Go client's other strips |
| [k69-oversized-responses](k69-oversized-responses.md) | K69: responses exceeded 4 MiB |
| [k7-declare-lost-during-upgrade](k7-declare-lost-during-upgrade.md) | K7: `declare-lost` during an upgrade from format 1 created tiles empty |
| [k70-large-broadcasts](k70-large-broadcasts.md) | K70: a large request travelled hop by hop |
| [k71-equal-credits](k71-equal-credits.md) | K71: the residual did not steer gossip between two nodes |
| [k72-catch-up-exceeded-budget](k72-catch-up-exceeded-budget.md) | K72: a catch-up under writes exceeded the budget |
| [k73-starved-purges](k73-starved-purges.md) | K73: one unreachable neighbour stopped the purges of other strips |
| [k74-log-installed-in-one-write](k74-log-installed-in-one-write.md) | K74: a copied log was installed in one disk write |
| [k75-drain-lapses](k75-drain-lapses.md) | K75: a drain lapsed when the machine's node was replaced |
| [k76-grpc-retry-policies](k76-grpc-retry-policies.md) | K76: gRPC retry policies never applied |
| [k77-gzip-code-and-old-listener](k77-gzip-code-and-old-listener.md) | K77: an oversized gzip request looked like overload, and a new address evicted active connections |
| [k78-distant-catch-up](k78-distant-catch-up.md) | K78: a distant backup caught up at the minimum rate |
| [k79-large-datagram-checks](k79-large-datagram-checks.md) | K79 remained between two sites, and under concurrent writes |
| [k79-large-datagrams-dropped](k79-large-datagrams-dropped.md) | K79: a link that drops large datagrams |
| [k8-upgrade-with-edited-file](k8-upgrade-with-edited-file.md) | K8: an upgrade from format 1 with an edited file dropped cells |
| [k80-distant-backups-lost](k80-distant-backups-lost.md) | K80: distant backups were declared lost |
| [k81-burst-loss](k81-burst-loss.md) | K81: loss in bursts gave no verdict |
| [k83-disable-retries-reordered-writes](k83-disable-retries-reordered-writes.md) | K83: with DisableRetries, an earlier write overwrote a later one |
| [k84-proxy-repeated-go-write](k84-proxy-repeated-go-write.md) | K84: a proxy's repetition applied a Go write twice |
| [k85-retry-on-reused-tile](k85-retry-on-reused-tile.md) | K85: a retry committed again on a tile that was added again |
| [k86-paused-go-watch](k86-paused-go-watch.md) | K86: a Go client that was paused while its watch opened agreed on old events |
| [k87-owner-misses-departure](k87-owner-misses-departure.md) | K87: a new owner accepted writes to a strip that its tile had left |
| [k88-removed-overlap-stayed-agreed](k88-removed-overlap-stayed-agreed.md) | K88: a removed overlap stayed agreed after a watch moved to the owner |
| [k9-discarded-copy-at-upgrade](k9-discarded-copy-at-upgrade.md) | K9: a discarded copy won at the upgrade from 94a9312 |
| [k9-later-copy-after-restore](k9-later-copy-after-restore.md) | K9: a copy from before a restore overwrote the running cluster |
| [k9-later-directory-at-restore](k9-later-directory-at-restore.md) | K9: the logs of a directory that was not restored undid the restore |
| [k90-digest-of-identities](k90-digest-of-identities.md) | K90: an identical retry was refused as other writes |
| [k92-refusals-after-heal](k92-refusals-after-heal.md) | K92: writes are still refused just after a heal |
| [k94-inherited-rewrites](k94-inherited-rewrites.md) | K94: inherited log rewrites filled a slow link |
| [k97-interrupted-return](k97-interrupted-return.md) | K97: an interrupted return after 32 missed restarts counted as another history |
| [k98-rolling-format-1-backup](k98-rolling-format-1-backup.md) | K98: a rolling backup of format 1 is refused as divergent |
| [kt2-recovery-under-starvation](kt2-recovery-under-starvation.md) | `sheaf verify` seed 52103 does not recover while its CPU is saturated |
| [kt3-forwarding-races](kt3-forwarding-races.md) | KT3: two data races in forwarding |
| [kt5-operator-removes-dead-machines](kt5-operator-removes-dead-machines.md) | KT5: the simulator removes dead machines for the product |
| [kt6-checker-exemptions](kt6-checker-exemptions.md) | KT6: `sheaf verify` excused more than the promises do |
| [kt7-omitted-test-cases](kt7-omitted-test-cases.md) | KT7: two tests omitted a failing seed and the default setting |
| [large-datagrams-between-two-sites](large-datagrams-between-two-sites.md) | K79 remained if the owners on both sides of a path wrote |
| [large-datagrams-on-every-path](large-datagrams-on-every-path.md) | All tiles stopped if every path dropped large datagrams |
| [late-direct-write](late-direct-write.md) | K1: a killed node's direct write overwrote its successor's records |
| [late-loss-verdict](late-loss-verdict.md) | Packet loss was found late in a slow cluster |
| [late-purge-of-a-reused-key](late-purge-of-a-reused-key.md) | A key that was deleted again was purged late |
| [late-revision-delayed-failover](late-revision-delayed-failover.md) | A late revision delayed a failover |
| [late-snapshot-agreed](late-snapshot-agreed.md) | A late snapshot was agreed after an unsettled event |
| [machine-check](machine-check.md) | `--machine` was compared only with the state that a node started with |
| [machine-stop-during-failed-start](machine-stop-during-failed-start.md) | `sheaf machine` exited 1 if it was stopped while a node failed to start |
| [masked-planted-bugs](masked-planted-bugs.md) | Six planted bugs no longer failed their scenarios |
| [missed-restart-taken-for-fork](missed-restart-taken-for-fork.md) | After 32 restarts, a replica that had missed one counted as another history |
| [mixed-restore](mixed-restore.md) | One directory that was not restored undid the restore |
| [new-witnesses-wait-for-wiped-voter](new-witnesses-wait-for-wiped-voter.md) | Added machines waited for a wiped voter |
| [not-owner-as-failed-precondition](not-owner-as-failed-precondition.md) | A Go write that missed the owner looked like a failed precondition |
| [ordering-in-server-and-client-tests](ordering-in-server-and-client-tests.md) | Tests of the server and the client assumed an order of events |
| [orphaned-replica](orphaned-replica.md) | A replica of a discarded history kept redundancy from being restored |
| [parent-without-fsync](parent-without-fsync.md) | A parent directory without fsync kept a node from starting |
| [raw-control-characters](raw-control-characters.md) | K18: topology commands printed control characters raw |
| [readded-node-exits-late](readded-node-exits-late.md) | A node exited as removed after it had been added again |
| [refused-reload](refused-reload.md) | K42: `sheaf machine` restarted nodes from a refused file |
| [relayed-cell-shown-early](relayed-cell-shown-early.md) | A slow node showed a third tile's write before its commit |
| [removal-marker-after-power-loss](removal-marker-after-power-loss.md) | A removal marker returned after a power loss |
| [removal-notice-of-discarded-history](removal-notice-of-discarded-history.md) | A node of a discarded history told members that they were removed |
| [removals-before-upgrade](removals-before-upgrade.md) | Three fixes missed what 94a9312 had removed or committed |
| [removed-floor](removed-floor.md) | A floor that only some tiles had removed converged late |
| [restart-during-rolling-backup](restart-during-rolling-backup.md) | Status advised emptying every replica of a tile after a restore |
| [restart-memory](restart-memory.md) | K52: a restart needed more memory than the running node |
| [restore-after-an-empty-cluster](restore-after-an-empty-cluster.md) | The origin record stopped a restore |
| [restored-copy-refused](restored-copy-refused.md) | Copies of the restored backup were refused after a second start |
| [restored-digest-lowers-version](restored-digest-lowers-version.md) | A restored digest could lower an agreed version |
| [self-filled-disk](self-filled-disk.md) | K46: a node filled its disk for good with its own files |
| [silent-exit](silent-exit.md) | A node exited with no message |
| [stalled-watchers](stalled-watchers.md) | K50: stalled watchers were never dropped |
| [starved-overlap](starved-overlap.md) | K19: a busy overlap kept the others of its watch agreed with old values |
| [status-hides-memory-limit](status-hides-memory-limit.md) | The status hid a memory limit, and permitted a restart |
| [stop-advice-on-long-round-trip](stop-advice-on-long-round-trip.md) | `--can-restart` refused a healthy cluster with long round trips |
| [tests-on-a-busy-host](tests-on-a-busy-host.md) | Real-time tests failed now and then |
| [third-replica-on-a-drained-machine](third-replica-on-a-drained-machine.md) | A tile kept two replicas beside a running, drained machine |
| [two-foreign-format-1-directories](two-foreign-format-1-directories.md) | Two foreign directories of format 1 replaced an intact log |
| [unanswered-arp](unanswered-arp.md) | Dead machines filled the peer socket's send buffer |
| [unchecked-timed-reads](unchecked-timed-reads.md) | sheaf bench did not check its timed reads |
| [unconditional-write-overtaken](unconditional-write-overtaken.md) | The Go client refused an unconditional write as overtaken |
| [undeclarable-witness](undeclarable-witness.md) | `declare-lost` ignored a machine that the cluster state waited for |
| [unnoticed-file-loss](unnoticed-file-loss.md) | K2: a running node did not notice the loss of its files |
| [unqueried-format-1-copy-released](unqueried-format-1-copy-released.md) | A wiped owner released the only copies of its format 1 log |
| [unreadable-sector](unreadable-sector.md) | K41: one unreadable sector stopped every start |
| [unscrubbed-sectors](unscrubbed-sectors.md) | A running node missed bad sectors outside its records |
| [unsynced-copy](unsynced-copy.md) | K3: a node acknowledged writes on a copy that was not durable |
| [watch-behind-standing-delay](watch-behind-standing-delay.md) | K21: a Go watch behind a standing delay delivered old events as agreed |
| [watch-ended-by-outdated-node](watch-ended-by-outdated-node.md) | K32: an outdated node ended a watch with not_found |
| [watch-fan-out](watch-fan-out.md) | K49: a large write with many watchers blocked the event loop |
| [watch-on-long-round-trip](watch-on-long-round-trip.md) | K82, KT1: a fixed silence timeout overrode a watch's settings |
| [watch-timeout-delayed-heartbeats](watch-timeout-delayed-heartbeats.md) | K22: a long timeout kept a silent watch agreed |
| [watch-without-overlaps](watch-without-overlaps.md) | K68: a TypeScript watch of a tile without overlaps failed |
| [wide-strip-residual](wide-strip-residual.md) | K34: a wide strip's residual counted from the wrong value |
| [wrong-majority-in-upgrade](wrong-majority-in-upgrade.md) | Two wrong directories of three replaced the data in an upgrade from format 1 |
