# Journal

Each file records one decision, measurement or bug, with the options that lost and the failures on the way. A file describes the code at
its time; [the manual](../README.md#manual) describes the present. `tools/index-journal.sh` generates this index.

Many entries use earlier terms: *tenure* for an owner epoch, a log's *floor* for its minimum epoch, *snapshot* for a log rewrite or an
exchange's view, *stamp* for a request time, and *edge* for an overlap's endpoint.

## Decisions

- [agreement-latency](decisions/agreement-latency.md): From a commit to the agreed event
- [agreement](decisions/agreement.md): One exchange for gossip and agreement
- [applies-before-finalization](decisions/applies-before-finalization.md): Some applies wait for the finalization
- [archive](decisions/archive.md): The archive journals two streams, and seals them into Parquet
- [avoidable-rounds](decisions/avoidable-rounds.md): The rounds that a push still caused
- [balancing-regions](decisions/balancing-regions.md): The balancer keeps neighbours together
- [balancing-slow-machines](decisions/balancing-slow-machines.md): The balancer relieves only the slow one-core machines
- [balancing](decisions/balancing.md): Placing nodes by their load
- [batching-loopback](decisions/batching-loopback.md): The client's hold on loopback
- [batching](decisions/batching.md): Batching on one-core machines
- [bias-of-readings](decisions/bias-of-readings.md): Biases come from paired readings and a fit with most tiles held at zero
- [black-box-checker](decisions/black-box-checker.md): The black-box checker
- [bounded-unlogged-cells](decisions/bounded-unlogged-cells.md): A tile shows at most 256 KiB of cells that it has not logged
- [busiest-overlap](decisions/busiest-overlap.md): What the busiest overlap costs
- [cache-misses](decisions/cache-misses.md): Prefetching the steps of a write
- [cell-layout](decisions/cell-layout.md): The memory behind a write
- [change-retention](decisions/change-retention.md): Retention for the stream of changes
- [client-api](decisions/client-api.md): The client API: what a write and an event cost outside the node
- [client-connections](decisions/client-connections.md): Client connections: evict instead of queueing
- [client-decoding](decisions/client-decoding.md): Decoding responses in the Go client
- [client-failover](decisions/client-failover.md): How the Go client follows a tile's owner
- [client-routing](decisions/client-routing.md): Clients judge a tile at a node
- [client-writes](decisions/client-writes.md): The Go client's write path
- [cluster-identity](decisions/cluster-identity.md): The cluster's identity, its creation, and addresses
- [cluster-status](decisions/cluster-status.md): Cluster status: a tree that lists only the silent nodes
- [cluster-version-7](decisions/cluster-version-7.md): Cluster version 7
- [concurrent-applies](decisions/concurrent-applies.md): Two operators who apply the same generation
- [concurrent-ci](decisions/concurrent-ci.md): CI runs its steps concurrently
- [congestion](decisions/congestion.md): Congestion control for repair
- [contended-keys](decisions/contended-keys.md): A key that all tiles write at once
- [control-api](decisions/control-api.md): The server and the client under a changing topology
- [controller](decisions/controller.md): The controller
- [copies-and-names](decisions/copies-and-names.md): A name belongs to the process at its listed address (K177)
- [counted-memory](decisions/counted-memory.md): Memory is counted and reserved
- [counted-stream-buffers](decisions/counted-stream-buffers.md): The request buffers of HTTP/2 are counted from its frames
- [dashboard-evidence](decisions/dashboard-evidence.md): One rule for "agreed" on the dashboard
- [dashboard-focus](decisions/dashboard-focus.md): The dashboard of a large cluster surveys its focus
- [dashboard](decisions/dashboard.md): Dashboard
- [delayed-acknowledgements](decisions/delayed-acknowledgements.md): The Go client delays its TCP acknowledgements
- [delta-responses](decisions/delta-responses.md): A node sends the Go client only what it lacks
- [dense-edge](decisions/dense-edge.md): The dense layout outside the core
- [dense-failover](decisions/dense-failover.md): The failover of a machine with 40 tiles
- [dense-tail](decisions/dense-tail.md): The tail of the dense layout
- [district-watch](decisions/district-watch.md): A district gets a wide strip from one overlap, and the others prove that it suffices
- [drain-needs-its-voters-reports](decisions/drain-needs-its-voters-reports.md): A drain counts only replicas that have reported since it began
- [election-window](decisions/election-window.md): A node runs a window of elections
- [end-to-end-tests](decisions/end-to-end-tests.md): End-to-end tests and the recovery targets
- [exclusive-claims](decisions/exclusive-claims.md): The oldest tile of a strip decides its claims
- [expected-identity](decisions/expected-identity.md): The identity comes from outside the directory (K13, K96)
- [expiry](decisions/expiry.md): Every tile expires every value, by its own elapsed time
- [failover-load](decisions/failover-load.md): What clients add to the failover of a site
- [failover-measurement](decisions/failover-measurement.md): Measuring failover
- [failure-detection](decisions/failure-detection.md): Detect failures on demand
- [fake-clock-for-server-tests](decisions/fake-clock-for-server-tests.md): The server's and the client's tests run on a fake clock
- [false-calm](decisions/false-calm.md): False calm
- [fault-injection](decisions/fault-injection.md): Injecting the faults of a machine that keeps running
- [fenced-forced-removal](decisions/fenced-forced-removal.md): A forced removal needs a declaration, and keeps what it abandons
- [finalization-latch](decisions/finalization-latch.md): The finalization travels ahead of the data that needs it
- [first-use](decisions/first-use.md): First use
- [floor-probes](decisions/floor-probes.md): The floor, measured in the same run
- [forgetting-producers](decisions/forgetting-producers.md): Forgetting producers
- [forwarding](decisions/forwarding.md): Forwarding: one hop, batches of writes, and expiries on the forwarder's clock
- [freeing-space](decisions/freeing-space.md): Memory and disk that follow the live state
- [gossip-scheduler](decisions/gossip-scheduler.md): Sharing a scarce gossip budget
- [gossip-storms](decisions/gossip-storms.md): The traffic after a partition heals
- [gtfs-express-runs](decisions/gtfs-express-runs.md): Which track an express run uses (K183)
- [gtfs-identity](decisions/gtfs-identity.md): Matching a GTFS feed to the deployed topology
- [gtfs-names](decisions/gtfs-names.md): Stable names and silent misreads in the GTFS import
- [health](decisions/health.md): A node that answers, and serves badly
- [hedged-writes](decisions/hedged-writes.md): A gRPC hedging policy cannot be made safe for writes at the server
- [hedging](decisions/hedging.md): Hedging against sending to both backups
- [identities-and-departures](decisions/identities-and-departures.md): Identities of names, and tiles that leave a strip
- [incomplete-stop](decisions/incomplete-stop.md): A SIGSTOP that never completes
- [indexed-topology](decisions/indexed-topology.md): The stored topology is a list of indexed blocks
- [intended-placement](decisions/intended-placement.md): Replicas return after a repair
- [issued-producer-ranges](decisions/issued-producer-ranges.md): Each log of a tile's name has its own range of producer IDs
- [json-responses](decisions/json-responses.md): JSON responses
- [kubernetes](decisions/kubernetes.md): The StatefulSet, and DNS outages (K193)
- [large-cluster-control](decisions/large-cluster-control.md): The controller and the commands at 20,000 tiles
- [large-tile-standby](decisions/large-tile-standby.md): One backup keeps a large tile loaded
- [learned-cells](decisions/learned-cells.md): Show a neighbour's cells before logging them
- [live-topology](decisions/live-topology.md): A process whose topology changes while it runs
- [load-generator](decisions/load-generator.md): The load generator
- [local-cluster](decisions/local-cluster.md): Running many nodes on one host
- [log-compression](decisions/log-compression.md): Compressing the log
- [log-snapshots](decisions/log-snapshots.md): Snapshots are written into the log
- [long-fork-history](decisions/long-fork-history.md): 4,096 restarts instead of 32 (K160, K174, K175)
- [memory-limit](decisions/memory-limit.md): A memory limit for the node
- [memory-snapshots](decisions/memory-snapshots.md): K203: a virtual machine that is reverted with its memory can lose an acknowledged write
- [merged-requests](decisions/merged-requests.md): The Go client merges the requests that wait
- [migration](decisions/migration.md): Migrating stored format 1
- [missing-base](decisions/missing-base.md): A file without a base is an edit of generation 1 (K15)
- [mixing](decisions/mixing.md): Mixing on long strips
- [moving-trains](decisions/moving-trains.md): A workload of moving trains
- [multiplexed-calls](decisions/multiplexed-calls.md): Reads and watches without HTTP/2
- [named-tokens](decisions/named-tokens.md): Named tokens and the history of changes
- [national-run](decisions/national-run.md): Preparing the national run
- [needless-failovers](decisions/needless-failovers.md): Failovers in the regional layout without a fault
- [one-connection](decisions/one-connection.md): One connection for writes, reads and watches
- [one-time-creation](decisions/one-time-creation.md): `--bootstrap` creates only the first cluster of its hosts (K205)
- [open-wide-strips](decisions/open-wide-strips.md): Showing a wide strip's cells before their commit
- [ordered-agreement](decisions/ordered-agreement.md): Agreed versions keep each writer's order (P3(d), K178)
- [outage-method](decisions/outage-method.md): Timing an outage without multiplying the load
- [overdue-confirmations](decisions/overdue-confirmations.md): A renewal does not wait for an overdue confirmation (K186)
- [overload-recovery](decisions/overload-recovery.md): An overloaded node gets fewer probes, not more
- [overload](decisions/overload.md): Overload: a shared window, and eviction of clients that stop reading
- [ownership](decisions/ownership.md): One log for each tile, and owners that confirm
- [packed-node](decisions/packed-node.md): Making a packed node faster
- [packed-tail](decisions/packed-tail.md): The slowest 1% of the packed city
- [page-faults](decisions/page-faults.md): The first touch of a page
- [peer-addresses](decisions/peer-addresses.md): Peer addresses that change, and the source of packets
- [peer-comparison](decisions/peer-comparison.md): Comparing with etcd, NATS and Valkey
- [peer-traffic](decisions/peer-traffic.md): The peer datagrams of the regional layout
- [placement](decisions/placement.md): Placing tiles so that overlaps lie inside a node
- [planted-bugs](decisions/planted-bugs.md): Planted bugs
- [prepared-rounds](decisions/prepared-rounds.md): Starting a watch's round while the write commits
- [proofs-before-finalization](decisions/proofs-before-finalization.md): The proofs of earlier writes precede the cluster version (K206)
- [purging](decisions/purging.md): Purge with one watermark for each strip
- [rare-collections](decisions/rare-collections.md): Collections on one core start early, and are rarer
- [read-timeouts](decisions/read-timeouts.md): Fewer unsettled reads within the same timeout
- [readings](decisions/readings.md): A reading is a write without a floor
- [reconciliation](decisions/reconciliation.md): Finding differing cells after a restart
- [reconnection](decisions/reconnection.md): All clients reconnect at once
- [relays](decisions/relays.md): A failed link between two sites is bypassed below the link layer
- [remote-pacing](decisions/remote-pacing.md): Pacing a node whose backups are remote
- [repeated-replies](decisions/repeated-replies.md): A repeated reply is no sample of the round trip
- [replacement-notice](decisions/replacement-notice.md): A replaced cluster is told by a notice, not by a handshake
- [replication-cost](decisions/replication-cost.md): The packets and bytes of replication
- [request-ticks](decisions/request-ticks.md): A busy node gives its clients common send times
- [restart-topology-check](decisions/restart-topology-check.md): A restart checks the topology as a reload does
- [restore-into-new-tiles](decisions/restore-into-new-tiles.md): A restore replaces the new cluster's tiles
- [restored-checks](decisions/restored-checks.md): Restoring loosened checks
- [resumed-watches](decisions/resumed-watches.md): Watches and logs at a new owner
- [review](decisions/review.md): Review: what the simulator could not see
- [rolled-back-hosts](decisions/rolled-back-hosts.md): What a restore of directories can still get wrong (K9, K99, K148)
- [rotation](decisions/rotation.md): Rotation of tokens, the cluster key and certificates
- [rush-hour](decisions/rush-hour.md): What a write costs in the rush hour
- [saturated-overlap](decisions/saturated-overlap.md): One overlap at saturation
- [sheaf-research](decisions/sheaf-research.md): What the design takes from the literature
- [shutdown-pause](decisions/shutdown-pause.md): The pause of a site that stops without a drain
- [simulator-cluster-state](decisions/simulator-cluster-state.md): Simulating the cluster state and the controller
- [simulator-failover](decisions/simulator-failover.md): The simulator against replication by tile
- [simulator-reconfiguration](decisions/simulator-reconfiguration.md): Why a million seeds missed two lost writes
- [simulator](decisions/simulator.md): The simulator, and what it found
- [site-failover](decisions/site-failover.md): The outage of a killed machine, and of a lost site
- [site-latency](decisions/site-latency.md): What a write across sites waited for
- [site-return](decisions/site-return.md): The outage and the return of a site, second by second
- [sites](decisions/sites.md): Sites change the placement, not the commit rule
- [slow-handover](decisions/slow-handover.md): A planned handover behind slow commits
- [snapshot-convert](decisions/snapshot-convert.md): Convert stopped directories offline, and delete the migration protocol (K10, K98)
- [snapshot-cut](decisions/snapshot-cut.md): A snapshot is log prefixes, own tails and floors (P14, K179)
- [snapshot-memory](decisions/snapshot-memory.md): Snapshots without a compiled topology
- [sparse-tail](decisions/sparse-tail.md): The tail of the sparse layouts
- [staged-cells](decisions/staged-cells.md): An exchange's cells wait for their proof (K207)
- [stalled-moves-and-creations](decisions/stalled-moves-and-creations.md): A move that never ended, and a replica that was never dropped
- [storage](decisions/storage.md): Storage: a preallocated segment log
- [storms-after-failover](decisions/storms-after-failover.md): Storms after the move to replication by tile
- [surges](decisions/surges.md): A load above the capacity
- [suspend-clock](decisions/suspend-clock.md): A clock that counts suspends
- [takeover-cost](decisions/takeover-cost.md): What a survivor spends on the loss and the return of a site
- [temporary-replicas](decisions/temporary-replicas.md): Four voters in two sites while the third is down
- [topology-analysis](decisions/topology-analysis.md): Checking and calibrating loops, and measuring connectivity
- [topology-generation](decisions/topology-generation.md): Generated cities, backup placement and GTFS import
- [topology-loading](decisions/topology-loading.md): Loading the topology in every node
- [transport](decisions/transport.md): Transport: encrypted datagrams on one socket
- [two-lost-disks](decisions/two-lost-disks.md): Two lost disks wait for an operator (K180)
- [typescript-client](decisions/typescript-client.md): The TypeScript client
- [verifying-controller-and-purge](decisions/verifying-controller-and-purge.md): Verifying the controller and the purge from outside
- [verifying-failover](decisions/verifying-failover.md): Verifying failover from outside
- [verifying-identity](decisions/verifying-identity.md): Verifying removals and identities from outside
- [voters-and-disks](decisions/voters-and-disks.md): Joint changes of voters, disk IDs and floors
- [wake-ups](decisions/wake-ups.md): The daemon: wake-ups are the cost
- [watch-clock](decisions/watch-clock.md): The age of a watch event under clock slew
- [watch-cost](decisions/watch-cost.md): What a watch costs
- [write-cost](decisions/write-cost.md): What a healthy write costs
- [write-deadline](decisions/write-deadline.md): One path and one deadline for a write
- [write-path](decisions/write-path.md): A faster write path
- [write-stages](decisions/write-stages.md): The stages of a write on a large machine
- [prototypes](prototypes/README.md): Prototypes of a cheaper write path

## Measurements

- [baseline](measurements/baseline.md): Baseline
- [city-layouts](measurements/city-layouts.md): The city's three layouts at 7e5aafe
- [cost-of-fixes](measurements/cost-of-fixes.md): The cost of the fixes between 94a9312 and 6f7d712
- [cost-of-the-fixes](measurements/cost-of-the-fixes.md): What 0.7.0 costs on one large machine
- [dense-city](measurements/dense-city.md): The dense city, beside earlier releases
- [false-calm](measurements/false-calm.md): False calm
- [final-check](measurements/final-check.md): The independent check
- [final-national-runs](measurements/final-national-runs.md): Does the final code hold at national size?
- [final-runs](measurements/final-runs.md): The last runs on one host, and 100,000 fresh seeds
- [fresh-seeds](measurements/fresh-seeds.md): 100,000 fresh seeds on the final core
- [gossip-storms](measurements/gossip-storms.md): Gossip storms
- [gtfs-realtime-inputs](measurements/gtfs-realtime-inputs.md): `sheaf ingest gtfs-realtime` on real data, and the new parsers on untidy files
- [mixing](measurements/mixing.md): Mixing
- [national-machines](measurements/national-machines.md): The national load on 252 machines
- [national-speed](measurements/national-speed.md): Where the national load's time goes
- [overload-at-scale](measurements/overload-at-scale.md): Overload on 216 machines
- [packed-faults](measurements/packed-faults.md): The packed city under faults, at 6f7d712 and 3a5f9e5
- [performance-cluster](measurements/performance-cluster.md): Performance on many machines
- [performance-control](measurements/performance-control.md): Performance of the controller
- [performance-failover](measurements/performance-failover.md): Performance of failover
- [performance-growth](measurements/performance-growth.md): Growth
- [performance-operations](measurements/performance-operations.md): Performance of single operations
- [performance-packed](measurements/performance-packed.md): Performance on one machine
- [performance-peers](measurements/performance-peers.md): Against etcd, NATS and Valkey
- [planted-bugs-and-ci](measurements/planted-bugs-and-ci.md): Every planted bug, the disk use of CI, and the tests on two cores
- [recovery-time](measurements/recovery-time.md): The time to restart a node
- [reference-layout](measurements/reference-layout.md): The city on 1,000 machines
- [regional-machines](measurements/regional-machines.md): The regional layout on separate machines
- [reproductions](measurements/reproductions.md): The first reproductions, and the earlier releases, against this release
- [roofline](measurements/roofline.md): The roofline of one large machine
- [shedding-at-scale](measurements/shedding-at-scale.md): Does the shedding for waiting requests harm on real machines?
- [site-kill](measurements/site-kill.md): A killed site in the regional layout on one host
- [unhealthy-machines](measurements/unhealthy-machines.md): A slow disk and a lossy link
- [verification](measurements/verification.md): Runs of `sheaf verify` and of the planted bugs

## Bugs, by cause

### agreement

- [empty-stale-read](bugs/agreement/empty-stale-read.md): K29: an empty stale read passed as agreed
- [k130-recalibration-refuses-writes](bugs/agreement/k130-recalibration-refuses-writes.md): K130: a recalibration makes a tile refuse writes to a busy border
- [k145-concurrent-handovers](bugs/agreement/k145-concurrent-handovers.md): K145: two handovers at once delay their overlap's agreement
- [k150-move-refuses-writes](bugs/agreement/k150-move-refuses-writes.md): K150: a planned move refuses writes to a border with many unlogged cells
- [k152-busy-strip-keeps-others-open](bugs/agreement/k152-busy-strip-keeps-others-open.md): K152: one busy strip kept a tile's other strips open
- [k239-successor-lacks-proof-of-border](bugs/agreement/k239-successor-lacks-proof-of-border.md): K239: a border that got a third tile after a failover waited for an absent tile
- [k264-age-starts-again](bugs/agreement/k264-age-starts-again.md): K264: a value's age started again, and it stayed fresh and agreed
- [k266-unfinalized-read-holds-part](bugs/agreement/k266-unfinalized-read-holds-part.md): K266: before the finalization, an agreed read of a wide strip held a part of a request
- [k284-future-observation](bugs/agreement/k284-future-observation.md): K284: one reading from the future blocked its key
- [k34-follower-residuals](bugs/agreement/k34-follower-residuals.md): K34: the energy omitted what only a follower knew
- [k341-added-ttl-unsettles](bugs/agreement/k341-added-ttl-unsettles.md): K341: adding a TTL unsettled overlaps for that long
- [k342-late-mark-circulates](bugs/agreement/k342-late-mark-circulates.md): K342: with one slow clock, an overlap stayed unsettled without end
- [k382-clock-under-a-second-behind](bugs/agreement/k382-clock-under-a-second-behind.md): K382: a clock under a second behind unsettled healthy strips
- [k383-slow-clock-out-of-reach](bugs/agreement/k383-slow-clock-out-of-reach.md): K383: a slow clock out of reach unsettled healthy strips
- [k411-backlogs-unsettle-idle-overlap](bugs/agreement/k411-backlogs-unsettle-idle-overlap.md): K411: backlogs of watched overlaps unsettled an idle one
- [k422-pause-looks-like-clock-offset](bugs/agreement/k422-pause-looks-like-clock-offset.md): K422: a pause made the node's wall clock lag for one iteration
- [k450-fast-oscillator](bugs/agreement/k450-fast-oscillator.md): K450: a fast oscillator expired a value early
- [k563-future-ttl-start](bugs/agreement/k563-future-ttl-start.md): K563: a fast clock during one apply hid overdue values for a day
- [k58-open-strip-of-absent-neighbour](bugs/agreement/k58-open-strip-of-absent-neighbour.md): K58: a third tile unsettled a healthy border after a failover
- [k600-dropped-parts-pass-for-whole-view](bugs/agreement/k600-dropped-parts-pass-for-whole-view.md): K600: a border that got a third tile was agreed with a part of a request
- [k601-wide-strips-wait-for-finalization](bugs/agreement/k601-wide-strips-wait-for-finalization.md): K601: wide strips are unsettled until an upgrade from 6f7d712 is finalized
- [k613-added-ttl-unsettles-slow-clock](bugs/agreement/k613-added-ttl-unsettles-slow-clock.md): K613: adding a TTL unsettled a strip whose owner's clock was behind
- [k650-exchange-after-failed-relay](bugs/agreement/k650-exchange-after-failed-relay.md): K650: an overlap between two healthy nodes was late after its relay had failed
- [k652-failover-after-added-ttl](bugs/agreement/k652-failover-after-added-ttl.md): K652: a failover unsettles a strip just after a TTL was added
- [k92-refusals-after-heal](bugs/agreement/k92-refusals-after-heal.md): K92: writes are still refused just after a heal
- [relayed-cell-shown-early](bugs/agreement/relayed-cell-shown-early.md): A slow node showed a third tile's write before its commit
- [restored-digest-lowers-version](bugs/agreement/restored-digest-lowers-version.md): A restored digest could lower an agreed version
- [wide-strip-residual](bugs/agreement/wide-strip-residual.md): K34: a wide strip's residual counted from the wrong value

### claims

- [k248-claim-counts-as-fence](bugs/claims/k248-claim-counts-as-fence.md): K248: the Go client took a forwarded claim for a fence
- [k255-retry-after-route-change](bugs/claims/k255-retry-after-route-change.md): K255: a retry committed again after its claim route had changed
- [k260-dispatcher-proceeds-without-proof](bugs/claims/k260-dispatcher-proceeds-without-proof.md): K260: the example dispatcher printed PROCEED without proof
- [k261-checks-of-a-lagging-copy](bugs/claims/k261-checks-of-a-lagging-copy.md): K261: a check passed against a lagging copy
- [k263-refusal-counts-as-commit](bugs/claims/k263-refusal-counts-as-commit.md): K263: a request followed a refused claim
- [k289-deciding-tile-reveals-producers](bugs/claims/k289-deciding-tile-reveals-producers.md): K289: `decidingTile` revealed another tile's producers
- [k308-takeover-waits-for-every-tile](bugs/claims/k308-takeover-waits-for-every-tile.md): K308: a new deciding tile waited for every tile of its strip
- [k332-abandoned-strip-grants-again](bugs/claims/k332-abandoned-strip-grants-again.md): K332: a border that was added again after a forced removal granted a held claim
- [k333-guarded-write-after-restore](bugs/claims/k333-guarded-write-after-restore.md): K333: a former holder's guarded write committed after a restore
- [k334-clock-step-admits-retry](bugs/claims/k334-clock-step-admits-retry.md): K334: a clock step after a takeover let a claim's retry commit twice
- [k346-routes-lost-with-their-tile](bugs/claims/k346-routes-lost-with-their-tile.md): K346: a claim committed twice at a tile that was added again
- [k347-routes-fill-their-table](bugs/claims/k347-routes-fill-their-table.md): K347: the routes of claims filled their table
- [k363-route-prevents-restore](bugs/claims/k363-route-prevents-restore.md): K363: the route of an undecided claim prevented a restore
- [k371-claim-on-unknown-strip](bugs/claims/k371-claim-on-unknown-strip.md): K371: a TypeScript claim on a strip that its tile lacks is `unknown`
- [k378-future-producers-fill-routes](bugs/claims/k378-future-producers-fill-routes.md): K378: producers with a fast clock filled the table of routes
- [k380-expired-claim-commits](bugs/claims/k380-expired-claim-commits.md): K380: a claim that was refused as expired committed in another attempt
- [k385-refused-claim-commits-after-rollback](bugs/claims/k385-refused-claim-commits-after-rollback.md): K385: a refused claim committed on the previous release
- [k388-restart-refuses-retry-before-finalization](bugs/claims/k388-restart-refuses-retry-before-finalization.md): K388: before the finalization, the retry of a committed claim is refused
- [k389-claims-at-reused-tile-before-finalization](bugs/claims/k389-claims-at-reused-tile-before-finalization.md): K389, K390: claims at a tile that was added again below cluster version 7 commit twice
- [k420-expiry-age-spans-finalization](bugs/claims/k420-expiry-age-spans-finalization.md): K420: the age of an expiry permitted a new ID for a claim that had committed
- [k421-isolated-tile-delays-refusal](bugs/claims/k421-isolated-tile-delays-refusal.md): K421: a tile without a backup refused a claim only after 1 s
- [k423-refusal-ends-with-its-record](bugs/claims/k423-refusal-ends-with-its-record.md): K423, K424: a duplicate of an expired claim committed once the cause of its refusal had ended
- [k425-advised-stamp-becomes-invalid](bugs/claims/k425-advised-stamp-becomes-invalid.md): K425: a client's claims failed for good after their strip got another deciding tile
- [k426-retry-passes-a-takeover](bugs/claims/k426-retry-passes-a-takeover.md): K426, K428, K481: a retry passed the bound of a takeover
- [k427-expiry-age-spans-takeover](bugs/claims/k427-expiry-age-spans-takeover.md): K427: after a takeover, the age of an expiry permitted a new ID for a committed claim
- [k429-added-tile-admits-forwarded-stamp](bugs/claims/k429-added-tile-admits-forwarded-stamp.md): K429: a tile that was added again commits a claim that its predecessor had forwarded
- [k480-duplicate-of-expired-write](bugs/claims/k480-duplicate-of-expired-write.md): K480: the duplicate of an expired write committed as a forwarded claim
- [k482-forgotten-producer-with-routes](bugs/claims/k482-forgotten-producer-with-routes.md): K482, K483: a claim committed twice after the called tile had forgotten producers
- [k484-shared-route-returns](bugs/claims/k484-shared-route-returns.md): K484: the duplicate of an expired write committed once its shared route was present again
- [k485-expiry-splits-ordinary-writes](bugs/claims/k485-expiry-splits-ordinary-writes.md): K485: a TypeScript client's ordinary write replaced its later, acknowledged one
- [k486-claim-stamp-refuses-ordinary-writes](bugs/claims/k486-claim-stamp-refuses-ordinary-writes.md): K486: a TypeScript client kept a claim's stamp for a field that had become ordinary
- [k487-claim-passes-own-expiry](bugs/claims/k487-claim-passes-own-expiry.md): K487: a TypeScript client's delayed claim replaced its later, acknowledged one
- [k488-former-claim-field-splits-producer](bugs/claims/k488-former-claim-field-splits-producer.md): K488: a TypeScript client's delayed ordinary write replaced its later, acknowledged one
- [k489-forwarded-claim-field-splits-producer](bugs/claims/k489-forwarded-claim-field-splits-producer.md): K489: a TypeScript client's delayed write of a former exclusive field replaced a later one
- [k510-claim-of-two-fields-splits-producer](bugs/claims/k510-claim-of-two-fields-splits-producer.md): K510: a TypeScript client's abandoned claim of two fields had no order to a later claim of one
- [k511-readded-field-has-two-writers](bugs/claims/k511-readded-field-has-two-writers.md): K511: a Go client's abandoned write replaced a later claim after its field was added again
- [k512-shared-stamp-refuses-ordinary-writes](bugs/claims/k512-shared-stamp-refuses-ordinary-writes.md): K512: a deciding tile's stamp made a Go client's ordinary writes fail for good
- [k513-expiry-fences-unknown-claim](bugs/claims/k513-expiry-fences-unknown-claim.md): K513: a Go client took an expiry at the called tile for the end of an abandoned claim
- [k514-expiry-of-one-field-fences-another](bugs/claims/k514-expiry-of-one-field-fences-another.md): K514: a Go client took an expiry for one field for the end of an abandoned write of another
- [k565-token-falls-after-reset](bugs/claims/k565-token-falls-after-reset.md): K565: a fencing token falls after a lost log and `reset-claims`
- [k568-takeover-dates-claims-ahead](bugs/claims/k568-takeover-dates-claims-ahead.md): K568: a lease after a takeover stayed fresh beyond its TTL
- [k593-expiry-of-one-claim-field](bugs/claims/k593-expiry-of-one-claim-field.md): K593: both clients took the expiry of a claim of two fields for the end of an abandoned claim of one
- [k594-stale-topology-skips-check](bugs/claims/k594-stale-topology-skips-check.md): K594: a Go client with an old topology let an abandoned claim replace its write
- [k610-lost-claim-replaces-later-one](bugs/claims/k610-lost-claim-replaces-later-one.md): K610: a write or claim that was given up replaced a later one
- [k614-reused-name-dates-claims-ahead](bugs/claims/k614-reused-name-dates-claims-ahead.md): K614: a lease through a tile with a reused name stays fresh beyond its TTL
- [k620-full-refusal-list](bugs/claims/k620-full-refusal-list.md): K620: a full list of logged refusals fails a new client's first write
- [k621-interrupted-finalization-has-no-time](bugs/claims/k621-interrupted-finalization-has-no-time.md): K621: after an interrupted finalization, a restarted controller permitted a change of route
- [k630-stale-topology-fences-called-tile](bugs/claims/k630-stale-topology-fences-called-tile.md): K630: a Go client with an outdated topology still let an abandoned claim replace a later one
- [k631-claim-with-unknown-field](bugs/claims/k631-claim-with-unknown-field.md): K631: a Go client reordered a claim of a known and an unknown exclusive field
- [k642-full-audit-trail-refuses-route-change](bugs/claims/k642-full-audit-trail-refuses-route-change.md): K642: a full audit trail refuses a change of route
- [k651-apply-in-loss-window](bugs/claims/k651-apply-in-loss-window.md): K651: an apply in the loss window stops a long strip's writes

### clients-and-watches

- [claim-writer-switch](bugs/clients-and-watches/claim-writer-switch.md): A Go client reordered a key's writes when it learned that the field is exclusive
- [create-put-stores-undefined](bugs/clients-and-watches/create-put-stores-undefined.md): `createPut` stored `undefined` as text
- [forwarded-read-at-cut-off-owner](bugs/clients-and-watches/forwarded-read-at-cut-off-owner.md): A forwarded read waited 2.7 s for a cut-off owner
- [forwarded-watch-lost-parts](bugs/clients-and-watches/forwarded-watch-lost-parts.md): K20: a forwarded Go watch lost the first parts of a large event
- [frozen-node-over-http1](bugs/clients-and-watches/frozen-node-over-http1.md): A call of a frozen node was repeated over HTTP/1, and hung
- [k113-overlap-named-constructor](bugs/clients-and-watches/k113-overlap-named-constructor.md): K113: a TypeScript watch could not name an overlap called "constructor"
- [k147-reads-at-cut-off-node](bugs/clients-and-watches/k147-reads-at-cut-off-node.md): K147: reads stayed at a node that was cut off
- [k151-watch-at-deposed-owner](bugs/clients-and-watches/k151-watch-at-deposed-owner.md): K151: a watch stayed at a deposed owner that was cut off
- [k157-forgotten-session](bugs/clients-and-watches/k157-forgotten-session.md): K157: a read across the end of an outage made a client forget its session
- [k173-failed-reads-stall-other-tile](bugs/clients-and-watches/k173-failed-reads-stall-other-tile.md): K173: failed reads of one tile stall a TypeScript client's writes of another
- [k176-long-heartbeat-keeps-cut-off-owner](bugs/clients-and-watches/k176-long-heartbeat-keeps-cut-off-owner.md): K176: a TypeScript watch with a long heartbeat interval stays at a cut-off owner
- [k234-replay-unsettled-between-heartbeats](bugs/clients-and-watches/k234-replay-unsettled-between-heartbeats.md): K234: a replay called a healthy overlap unsettled between long heartbeats
- [k235-repair-drops-retained-log](bugs/clients-and-watches/k235-repair-drops-retained-log.md): K235: a repair dropped the only copy of retained changes
- [k24-cut-response-through-nginx](bugs/clients-and-watches/k24-cut-response-through-nginx.md): K24: a cut response through nginx counted as complete
- [k243-replay-agreed-after-slow-read](bugs/clients-and-watches/k243-replay-agreed-after-slow-read.md): K243: an agreed replay lacked writes older than 350 ms after a slow read
- [k299-merged-calls-share-a-refusal](bugs/clients-and-watches/k299-merged-calls-share-a-refusal.md): K299: a transient refusal of one merged call failed the others
- [k340-joined-pages-lose-unconfirmed](bugs/clients-and-watches/k340-joined-pages-lose-unconfirmed.md): K340: the Go client's `ReadTile` dropped `OwnerUnconfirmed`
- [k359-probes-of-blocked-seeds](bugs/clients-and-watches/k359-probes-of-blocked-seeds.md): K359: the TypeScript client's detour around blocked ports took 6 s instead of 2
- [k402-refused-write-looked-like-backlog](bugs/clients-and-watches/k402-refused-write-looked-like-backlog.md): K402: One refused write delayed the Go client's writes to the tile's other strips
- [k412-peeked-bytes-close-window](bugs/clients-and-watches/k412-peeked-bytes-close-window.md): K412: the Go client deadlocked its connection during a large response
- [k566-moved-district-keeps-agreement](bugs/clients-and-watches/k566-moved-district-keeps-agreement.md): K566: a district's overlap stayed agreed while its wide strip went back
- [k61-clients-kept-isolated-node](bugs/clients-and-watches/k61-clients-kept-isolated-node.md): K61: clients stayed at a node that was cut off
- [k67-refusing-strip-blocked-others](bugs/clients-and-watches/k67-refusing-strip-blocked-others.md): K67: a refusing strip held up a Go client's other strips
- [k86-paused-go-watch](bugs/clients-and-watches/k86-paused-go-watch.md): K86: a Go client that was paused while its watch opened agreed on old events
- [k88-removed-overlap-stayed-agreed](bugs/clients-and-watches/k88-removed-overlap-stayed-agreed.md): K88: a removed overlap stayed agreed after a watch moved to the owner
- [late-snapshot-agreed](bugs/clients-and-watches/late-snapshot-agreed.md): A late snapshot was agreed after an unsettled event
- [replay-agreed-during-archiver-pause](bugs/clients-and-watches/replay-agreed-during-archiver-pause.md): A replay was agreed with an old value while the archiver was paused
- [starved-overlap](bugs/clients-and-watches/starved-overlap.md): K19: a busy overlap kept the others of its watch agreed with old values
- [watch-behind-standing-delay](bugs/clients-and-watches/watch-behind-standing-delay.md): K21: a Go watch behind a standing delay delivered old events as agreed
- [watch-ended-by-outdated-node](bugs/clients-and-watches/watch-ended-by-outdated-node.md): K32: an outdated node ended a watch with not_found
- [watch-on-long-round-trip](bugs/clients-and-watches/watch-on-long-round-trip.md): K82, KT1: a fixed silence timeout overrode a watch's settings
- [watch-timeout-delayed-heartbeats](bugs/clients-and-watches/watch-timeout-delayed-heartbeats.md): K22: a long timeout kept a silent watch agreed
- [watch-without-overlaps](bugs/clients-and-watches/watch-without-overlaps.md): K68: a TypeScript watch of a tile without overlaps failed

### format-migration

- [cloned-format-1-directory](bugs/format-migration/cloned-format-1-directory.md): A format 1 directory of a cloned cluster replaced the logs
- [converted-directory-in-upgrade](bugs/format-migration/converted-directory-in-upgrade.md): One converted directory took over an upgrade from format 1
- [former-owner-down-during-upgrade](bugs/format-migration/former-owner-down-during-upgrade.md): A machine that was down during an upgrade from format 1 lost its tiles' writes
- [k10-foreign-format-1-directory](bugs/format-migration/k10-foreign-format-1-directory.md): K10: a format 1 directory of another cluster replaced the logs
- [k39-format-1-copy-stops-nodes](bugs/format-migration/k39-format-1-copy-stops-nodes.md): K39: a format 1 copy stopped the healthy nodes
- [k40-format-2-min-epoch](bugs/format-migration/k40-format-2-min-epoch.md): K40: a minimum epoch of format 2 stopped a tile with a reused name
- [k7-declare-lost-during-upgrade](bugs/format-migration/k7-declare-lost-during-upgrade.md): K7: `declare-lost` during an upgrade from format 1 created tiles empty
- [k8-upgrade-with-edited-file](bugs/format-migration/k8-upgrade-with-edited-file.md): K8: an upgrade from format 1 with an edited file dropped cells
- [k98-rolling-format-1-backup](bugs/format-migration/k98-rolling-format-1-backup.md): K98: a rolling backup of format 1 is refused as divergent
- [two-foreign-format-1-directories](bugs/format-migration/two-foreign-format-1-directories.md): Two foreign directories of format 1 replaced an intact log
- [unqueried-format-1-copy-released](bugs/format-migration/unqueried-format-1-copy-released.md): A wiped owner released the only copies of its format 1 log
- [wrong-majority-in-upgrade](bugs/format-migration/wrong-majority-in-upgrade.md): Two wrong directories of three replaced the data in an upgrade from format 1

### gtfs-import

- [gtfs-mirrored-station](bugs/gtfs-import/gtfs-mirrored-station.md): K91: an extended import put a new station on the wrong side of its neighbour
- [gtfs-other-routes-stops](bugs/gtfs-import/gtfs-other-routes-stops.md): K89: a bus stop merged or split rail stations
- [gtfs-wrong-tracks](bugs/gtfs-import/gtfs-wrong-tracks.md): K35: the GTFS import made short and duplicate tracks
- [k115-shape-ends-before-station](bugs/gtfs-import/k115-shape-ends-before-station.md): K115: a track was shorter than the distance of its stations
- [k116-new-branch-of-junction](bugs/gtfs-import/k116-new-branch-of-junction.md): K116: an extended import gave a junction's new branch a wrong length
- [k119-merges-of-format-1](bugs/gtfs-import/k119-merges-of-format-1.md): K119: `--extend` refused a merged topology of the first release
- [k133-few-merged-stations](bugs/gtfs-import/k133-few-merged-stations.md): K133: `--extend` added stations that the first release had merged
- [k143-new-station-beside-merged-ones](bugs/gtfs-import/k143-new-station-beside-merged-ones.md): K143: `--extend` mistakes a new station beside merged ones
- [k592-joined-part-has-no-route](bugs/gtfs-import/k592-joined-part-has-no-route.md): K592: `import-gtfs --extend` refused a new route with the name of a deployed one

### health

- [client-port-after-a-check](bugs/health/client-port-after-a-check.md): A blocked client port was found late after a health check
- [delayed-health-queries](bugs/health/delayed-health-queries.md): Delayed health queries kept an idle cluster checking
- [k169-client-port-after-long-check](bugs/health/k169-client-port-after-long-check.md): K169: a blocked client port is found late after a long health check
- [k172-client-port-with-node-down](bugs/health/k172-client-port-with-node-down.md): K172: a blocked client port gets no verdict while a machine is down
- [k175-running-replica-shown-unreachable](bugs/health/k175-running-replica-shown-unreachable.md): K175: the status shows a running replica as unreachable
- [k282-alert-hidden-by-moving-tile](bugs/health/k282-alert-hidden-by-moving-tile.md): K282: a tile that kept moving hid an unavailable one from the alert
- [k360-quiet-path-keeps-failed-relay](bugs/health/k360-quiet-path-keeps-failed-relay.md): K360: a path with little traffic kept a relay that had failed
- [k399-one-end-keeps-its-relay](bugs/health/k399-one-end-keeps-its-relay.md): K399: one end of a path kept its relay, and tested it all the time
- [k79-large-datagram-checks](bugs/health/k79-large-datagram-checks.md): K79 remained between two sites, and under concurrent writes
- [k79-large-datagrams-dropped](bugs/health/k79-large-datagrams-dropped.md): K79: a link that drops large datagrams
- [k81-burst-loss](bugs/health/k81-burst-loss.md): K81: loss in bursts gave no verdict
- [large-datagrams-between-two-sites](bugs/health/large-datagrams-between-two-sites.md): K79 remained if the owners on both sides of a path wrote
- [large-datagrams-on-every-path](bugs/health/large-datagrams-on-every-path.md): All tiles stopped if every path dropped large datagrams
- [late-loss-verdict](bugs/health/late-loss-verdict.md): Packet loss was found late in a slow cluster
- [unanswered-arp](bugs/health/unanswered-arp.md): Dead machines filled the peer socket's send buffer

### identity-and-addresses

- [k102-machine-dials-its-own-address](bugs/identity-and-addresses/k102-machine-dials-its-own-address.md): K102: `sheaf machine` started only its first node after a renumbering
- [k11-former-machines-elect](bugs/identity-and-addresses/k11-former-machines-elect.md): K11: former machines formed a second cluster
- [k118-replacing-one-of-two-machines](bugs/identity-and-addresses/k118-replacing-one-of-two-machines.md): K118: two procedures for new addresses failed as written
- [k13-foreign-cluster](bugs/identity-and-addresses/k13-foreign-cluster.md): K13: cells and writes crossed between two clusters
- [k14-client-followed-another-cluster](bugs/identity-and-addresses/k14-client-followed-another-cluster.md): K14: a client moved to another cluster
- [k17-removed-node-readmitted](bugs/identity-and-addresses/k17-removed-node-readmitted.md): K17: a recovering node admitted a node that was removed long before
- [k227-founders-join-foreign-cluster](bugs/identity-and-addresses/k227-founders-join-foreign-cluster.md): K227: founders joined the cluster of a foreign directory
- [k237-old-ports-are-taken](bugs/identity-and-addresses/k237-old-ports-are-taken.md): K237: a renumbered cluster waited while its old ports were taken
- [k242-scratch-exemption](bugs/identity-and-addresses/k242-scratch-exemption.md): K242 and K321: two ways past the hosts' records
- [k244-crash-of-the-creator](bugs/identity-and-addresses/k244-crash-of-the-creator.md): K244: no cluster formed after a crash of its creator
- [k281-seed-of-another-cluster](bugs/identity-and-addresses/k281-seed-of-another-cluster.md): K281: a command wrote to another cluster of the same ID at a reused address
- [k43-readded-node-exits](bugs/identity-and-addresses/k43-readded-node-exits.md): K43: a node that was added again exited as removed
- [k443-copy-at-an-unapplied-address](bugs/identity-and-addresses/k443-copy-at-an-unapplied-address.md): K443: a copy at the address of an unapplied file acknowledged writes
- [k447-start-during-dns-outage](bugs/identity-and-addresses/k447-start-during-dns-outage.md): K447: a node that starts during a DNS outage forwards no call
- [k453-minority-of-seeds-wins](bugs/identity-and-addresses/k453-minority-of-seeds-wins.md): K453: a minority of the seeds overrode the majority
- [k500-empty-node-confirms-moved-copies](bugs/identity-and-addresses/k500-empty-node-confirms-moved-copies.md): K500: an empty node at an unapplied address acknowledged writes with copies of its backups
- [k54-unreachable-after-renumbering](bugs/identity-and-addresses/k54-unreachable-after-renumbering.md): K54: nodes were out of reach after a change of addresses
- [k55-nodes-verified-by-host](bugs/identity-and-addresses/k55-nodes-verified-by-host.md): K55: nodes verified each other by host
- [machine-check](bugs/identity-and-addresses/machine-check.md): `--machine` was compared only with the state that a node started with
- [readded-node-exits-late](bugs/identity-and-addresses/readded-node-exits-late.md): A node exited as removed after it had been added again
- [refused-reload](bugs/identity-and-addresses/refused-reload.md): K42: `sheaf machine` restarted nodes from a refused file

### ingest

- [header-sent-to-every-host](bugs/ingest/header-sent-to-every-host.md): `ingest --header` sent one feed's API key to every URL's host
- [k275-outage-counted-as-absence](bugs/ingest/k275-outage-counted-as-absence.md): K275: one empty response after an outage deleted every train
- [k276-shared-keys](bugs/ingest/k276-shared-keys.md): K276: distinct trains shared a key
- [k277-misplaced-trains](bugs/ingest/k277-misplaced-trains.md): K277: trains on another branch, far from their merged station, or on no line
- [k278-trains-that-are-not-there](bugs/ingest/k278-trains-that-are-not-there.md): K278: a train stayed on its previous line, and cancelled trips became trains
- [k313-hung-feed](bugs/ingest/k313-hung-feed.md): K313: one hung feed delayed the others
- [k317-ignored-feed-properties](bugs/ingest/k317-ignored-feed-properties.md): K317: `current_stop_sequence`, `Accept-Encoding` and `trip_route_type`
- [k356-unavailable-line-delays-others](bugs/ingest/k356-unavailable-line-delays-others.md): K356: an unavailable line delayed `ingest` of all others
- [k357-failed-feed-loses-train](bugs/ingest/k357-failed-feed-loses-train.md): K357: `ingest` deleted the train of a feed that had failed
- [k375-restart-keeps-train](bugs/ingest/k375-restart-keeps-train.md): K375: after a restart, `ingest` keeps a train that has ended on a route without a line
- [k415-reading-of-removed-tile](bugs/ingest/k415-reading-of-removed-tile.md): K415: `ingest` left a train for good at a removed station
- [k540-orphan-deleted-at-one-tile](bugs/ingest/k540-orphan-deleted-at-one-tile.md): K540: `ingest` sought a removed tile's reading at one tile only
- [k542-unavailable-tile-delays-others](bugs/ingest/k542-unavailable-tile-delays-others.md): K542: one unavailable tile delayed the trains of all others
- [k543-reading-across-partition](bugs/ingest/k543-reading-across-partition.md): K543: after a restart in a partition, `ingest` left a train at its previous tile
- [k632-departed-train-across-partition](bugs/ingest/k632-departed-train-across-partition.md): K632: `ingest` keeps the reading of a train that has left the feed during a partition
- [k633-tile-stays-slow](bugs/ingest/k633-tile-stays-slow.md): K633: a tile that had been slow once delayed the other trains at its next outage
- [k634-fast-tile-hides-earlier-reading](bugs/ingest/k634-fast-tile-hides-earlier-reading.md): K634: a tile's fast clock hides an earlier run's reading from `ingest`
- [k640-reading-of-other-command-deleted](bugs/ingest/k640-reading-of-other-command-deleted.md): K640: one `ingest` deleted another's live reading
- [k661-wide-curve-beside-branch](bugs/ingest/k661-wide-curve-beside-branch.md): K661: a train on a wide curve is placed on another branch
- [k662-slow-tile-beside-failed-feed](bugs/ingest/k662-slow-tile-beside-failed-feed.md): K662: an unavailable tile delays all trains while another feed fails

### large-requests-and-slow-links

- [catch-up-excess-fills-slow-link](bugs/large-requests-and-slow-links/catch-up-excess-fills-slow-link.md): A catch-up's excess over its lag limit filled a slow link
- [k132-late-batches](bugs/large-requests-and-slow-links/k132-late-batches.md): K132: Go writes left the connection's queue after RetryTimeout
- [k166-large-write-to-silent-node](bugs/large-requests-and-slow-links/k166-large-write-to-silent-node.md): K166: a large Go write outlasts `ResponseTimeout`
- [k251-large-cell-prevents-restore](bugs/large-requests-and-slow-links/k251-large-cell-prevents-restore.md): A snapshot with a large cell could not be restored (K251)
- [k265-expiry-late-on-slow-commits](bugs/large-requests-and-slow-links/k265-expiry-late-on-slow-commits.md): K265: expiry was late on slow commits
- [k311-link-drops-only-tcp](bugs/large-requests-and-slow-links/k311-link-drops-only-tcp.md): K311: a link that dropped only TCP failed every forwarded call
- [k377-stale-expiry-window](bugs/large-requests-and-slow-links/k377-stale-expiry-window.md): K377: a burst of expiries failed small writes on a link that had slowed
- [k445-restart-relays-calls](bugs/large-requests-and-slow-links/k445-restart-relays-calls.md): K445: a quick restart switched calls to a relay
- [k47-oversized-internal-records](bugs/large-requests-and-slow-links/k47-oversized-internal-records.md): K47: internal records that never committed
- [k48-maintenance-loses-to-writes](bugs/large-requests-and-slow-links/k48-maintenance-loses-to-writes.md): K48: maintenance lost to sustained large writes
- [k494-distant-catch-up-resets-window](bugs/large-requests-and-slow-links/k494-distant-catch-up-resets-window.md): K494: a distant backup's catch-up restarted the congestion window in every turn
- [k530-k531-catch-up-behind-slow-link](bugs/large-requests-and-slow-links/k530-k531-catch-up-behind-slow-link.md): K530 and K531: a catch-up under writes did not end behind a distant or slow link
- [k62-slow-transfers-aborted](bugs/large-requests-and-slow-links/k62-slow-transfers-aborted.md): K62: the Go client aborted transfers that were progressing
- [k63-forwarding-deadlines](bugs/large-requests-and-slow-links/k63-forwarding-deadlines.md): K63: forwarded reads and large writes outlasted their deadlines
- [k66-calls-expire-in-the-connection](bugs/large-requests-and-slow-links/k66-calls-expire-in-the-connection.md): K66, again: Go writes left their connection after their context and RetryTimeout had ended
- [k66-late-go-writes](bugs/large-requests-and-slow-links/k66-late-go-writes.md): K66: queued Go writes started after their cancellation and after RetryTimeout
- [k69-oversized-responses](bugs/large-requests-and-slow-links/k69-oversized-responses.md): K69: responses exceeded 4 MiB
- [k70-large-broadcasts](bugs/large-requests-and-slow-links/k70-large-broadcasts.md): K70: a large request travelled hop by hop
- [k71-equal-credits](bugs/large-requests-and-slow-links/k71-equal-credits.md): K71: the residual did not steer gossip between two nodes
- [k72-catch-up-exceeded-budget](bugs/large-requests-and-slow-links/k72-catch-up-exceeded-budget.md): K72: a catch-up under writes exceeded the budget
- [k74-log-installed-in-one-write](bugs/large-requests-and-slow-links/k74-log-installed-in-one-write.md): K74: a copied log was installed in one disk write
- [k78-distant-catch-up](bugs/large-requests-and-slow-links/k78-distant-catch-up.md): K78: a distant backup caught up at the minimum rate
- [k80-distant-backups-lost](bugs/large-requests-and-slow-links/k80-distant-backups-lost.md): K80: distant backups were declared lost
- [k94-inherited-rewrites](bugs/large-requests-and-slow-links/k94-inherited-rewrites.md): K94: inherited log rewrites filled a slow link
- [refusal-outlasts-deadline](bugs/large-requests-and-slow-links/refusal-outlasts-deadline.md): A refusal could take more than 2 s

### memory

- [k101-history-below-its-promise](bugs/memory/k101-history-below-its-promise.md): K101: `atVersion` kept less history than promised under a small memory limit
- [k103-tiles-moved-to-exhausted-node](bugs/memory/k103-tiles-moved-to-exhausted-node.md): K103: tiles were moved to a node at its memory limit
- [k108-full-backup-stops-writes](bugs/memory/k108-full-backup-stops-writes.md): K108: a backup at its memory limit stops its tiles' writes
- [k126-repeated-preload](bugs/memory/k126-repeated-preload.md): K126: a return that did not fit in memory was repeated without end
- [k127-apply-beyond-memory-limit](bugs/memory/k127-apply-beyond-memory-limit.md): K127: an apply loads a second copy of a tile beyond the memory limit
- [k141-removal-exhausts-memory](bugs/memory/k141-removal-exhausts-memory.md): K141: the removal of a machine hands its tile to a backup that cannot hold it
- [k16-calls-without-token](bugs/memory/k16-calls-without-token.md): K16: calls without a token exhausted memory
- [k165-unread-stream-buffers](bugs/memory/k165-unread-stream-buffers.md): K165: HTTP/2 buffers exceed the clients' share of memory
- [k295-repair-exhausts-memory](bugs/memory/k295-repair-exhausts-memory.md): K295: a repair takes the memory that overwrites need
- [k298-purge-waits-for-memory](bugs/memory/k298-purge-waits-for-memory.md): K298 and K300: a full tile learns too little for a purge, and any larger value
- [k301-large-changes](bugs/memory/k301-large-changes.md): K301: change streams hold large requests uncounted
- [k302-restore-beyond-limit](bugs/memory/k302-restore-beyond-limit.md): K302: a restore into nodes that are too small succeeds
- [k303-unbounded-topology-error](bugs/memory/k303-unbounded-topology-error.md): K303: an invalid topology gives an error of any size
- [k354-slow-consumers-block-streams](bugs/memory/k354-slow-consumers-block-streams.md): K354: slow consumers stopped another consumer's stream
- [k361-k362-full-last-backup](bugs/memory/k361-k362-full-last-backup.md): K361 and K362: a full backup took further records while the other caught up
- [k38-repeated-key-broadcast](bugs/memory/k38-repeated-key-broadcast.md): K38: a request that repeated one key allocated 1.4 GB
- [k381-late-values-grow-the-heap](bugs/memory/k381-late-values-grow-the-heap.md): K381: late values took memory for each past write
- [k470-lists-decoded-before-counted](bugs/memory/k470-lists-decoded-before-counted.md): K470: most requests' lists were decoded before they were counted
- [k474-archiver-holds-whole-overlap](bugs/memory/k474-archiver-holds-whole-overlap.md): K474: the archiver and a replay hold a whole overlap
- [k475-full-node-learns-beyond-limit](bugs/memory/k475-full-node-learns-beyond-limit.md): K475: a full node exceeds its limit before a purge
- [k51-replica-views](bugs/memory/k51-replica-views.md): K51: reads at a backup kept a copy of the tile each
- [k51-uncounted-client-memory](bugs/memory/k51-uncounted-client-memory.md): K51: clients held memory outside every limit
- [k52-state-above-memory-limit](bugs/memory/k52-state-above-memory-limit.md): K52: a node whose state exceeded its memory limit was killed
- [k655-burst-exceeds-one-append](bugs/memory/k655-burst-exceeds-one-append.md): K655: a burst takes a node beyond its limit by more than one append
- [k77-gzip-code-and-old-listener](bugs/memory/k77-gzip-code-and-old-listener.md): K77: an oversized gzip request looked like overload, and a new address evicted active connections
- [restart-memory](bugs/memory/restart-memory.md): K52: a restart needed more memory than the running node
- [stalled-watchers](bugs/memory/stalled-watchers.md): K50: stalled watchers were never dropped
- [status-hides-memory-limit](bugs/memory/status-hides-memory-limit.md): The status hid a memory limit, and permitted a restart
- [watch-fan-out](bugs/memory/watch-fan-out.md): K49: a large write with many watchers blocked the event loop

### overload

- [k226-work-for-each-tile](bugs/overload/k226-work-for-each-tile.md): K226: One slow node stopped both of its backups, and the three did not recover
- [k238-timeout-grew-with-the-queue](bugs/overload/k238-timeout-grew-with-the-queue.md): K238: An overloaded owner that froze kept its tiles for seconds
- [k241-flapping-link](bugs/overload/k241-flapping-link.md): K241: a link that flapped was bypassed late, or not for long
- [k293-slow-owner](bugs/overload/k293-slow-owner.md): K293: An owner that slowed down gradually kept tiles that it could not serve
- [k376-probes-after-a-heal](bugs/overload/k376-probes-after-a-heal.md): K376: an idle cluster exceeds the simulator's packet limit after network faults
- [k403-slow-owner-fails-reads](bugs/overload/k403-slow-owner-fails-reads.md): K403, K410: A slow owner failed its requests, and kept its tiles beside idle backups
- [k404-failed-write-counts-as-answer](bugs/overload/k404-failed-write-counts-as-answer.md): K404: failed writes kept forwarded reads waiting for an unreachable owner
- [k460-timeouts-below-the-queue](bugs/overload/k460-timeouts-below-the-queue.md): K460: timeouts below a node's own queue sustained its overload
- [k490-pauses-count-as-a-queue](bugs/overload/k490-pauses-count-as-a-queue.md): K490: two pauses counted as a standing queue
- [k495-saturated-successor](bugs/overload/k495-saturated-successor.md): K495: a node that takes over the tiles of a lost site stays saturated

### purges

- [k106-abandoned-delete](bugs/purges/k106-abandoned-delete.md): K106: a deleted value returns after `--abandon-writes`
- [k123-purge-during-departure](bugs/purges/k123-purge-during-departure.md): K123: a delete that was purged during a departure was forgotten
- [k140-floor-above-watermark](bugs/purges/k140-floor-above-watermark.md): K140: a tile did not pass on a delete that it held only as a floor
- [k156-busy-strip-never-purges](bugs/purges/k156-busy-strip-never-purges.md): K156: a busy wide strip with loops never purged
- [k158-purge-loses-conflict](bugs/purges/k158-purge-loses-conflict.md): K158: a purge removed a delete that conflicted with a value
- [k159-cut-tree-link-stops-purges](bugs/purges/k159-cut-tree-link-stops-purges.md): K159: one cut link of a strip's spanning tree stops its purges
- [k170-bulk-write-delays-purges](bugs/purges/k170-bulk-write-delays-purges.md): K170: a bulk write delays purges
- [k171-long-strip-delays-purges](bugs/purges/k171-long-strip-delays-purges.md): K171: purges on a long strip take more than 45 s
- [k306-recurring-key-blocks-removal](bugs/purges/k306-recurring-key-blocks-removal.md): K306: a recurring key keeps purged cells in memory
- [k408-contended-key-delays-purge](bugs/purges/k408-contended-key-delays-purge.md): K408: the purge of a deleted reading spread slowly on a contended key
- [k6-departure-loses-watermark](bugs/purges/k6-departure-loses-watermark.md): K6: a purged value returned after tiles left its strip
- [k73-starved-purges](bugs/purges/k73-starved-purges.md): K73: one unreachable neighbour stopped the purges of other strips
- [late-purge-of-a-reused-key](bugs/purges/late-purge-of-a-reused-key.md): A key that was deleted again was purged late
- [recreation-revives-value](bugs/purges/recreation-revives-value.md): A recreated tile gets back a value that it had deleted
- [removed-floor](bugs/purges/removed-floor.md): A floor that only some tiles had removed converged late

### quorums

- [candidate-cannot-fetch](bugs/quorums/candidate-cannot-fetch.md): A candidate that could not fetch kept its tile without an owner
- [creation-beside-drained-machine](bugs/quorums/creation-beside-drained-machine.md): A new tile waited for a failed machine while a drained one ran
- [declaration-shrinks-witness-quorum](bugs/quorums/declaration-shrinks-witness-quorum.md): `declare-lost` left too few witnesses of the cluster state
- [k104-witness-advice](bugs/quorums/k104-witness-advice.md): K104: status hid the wait for witnesses, and the advice to declare a machine lost looped
- [k114-repair-beside-drained-machine](bugs/quorums/k114-repair-beside-drained-machine.md): K114: a dead machine was not replaced by a running, drained one
- [k142-unconfirmed-witness-after-creation](bugs/quorums/k142-unconfirmed-witness-after-creation.md): K142: a disk loss soon after the cluster's creation left no controller
- [k153-trusted-disk-on-three-machines](bugs/quorums/k153-trusted-disk-on-three-machines.md): K153: `--trust-local-disk` did not recover three machines from two lost disks
- [k161-absent-witness](bugs/quorums/k161-absent-witness.md): K161: the cluster state waits for one absent machine
- [k163-restarts-without-controller](bugs/quorums/k163-restarts-without-controller.md): K163: agreement waits for a controller after many restarts
- [k203-reverted-owner-and-long-cut](bugs/quorums/k203-reverted-owner-and-long-cut.md): K203: a reverted owner, and a revert before a long cut, lost a write
- [k208-site-loss-after-addition](bugs/quorums/k208-site-loss-after-addition.md): K208: the cluster state waits for an added machine after the loss of a site
- [k240-readded-node-is-confirmed](bugs/quorums/k240-readded-node-is-confirmed.md): K240: a deposed owner was confirmed after its node was removed and added again
- [k245-temporary-voters-leave-together](bugs/quorums/k245-temporary-voters-leave-together.md): K245: both temporary voters left the placement together
- [k246-moved-voter-is-excluded-first](bugs/quorums/k246-moved-voter-is-excluded-first.md): K246: a tile waited after a second failure during a move
- [k270-group-outlives-site-change](bugs/quorums/k270-group-outlives-site-change.md): K270: a group of voters outlives a change of the sites
- [k31-machine-swap](bugs/quorums/k31-machine-swap.md): K31: a swap of machines passed through two replicas
- [k335-recreation-reverts-generation](bugs/quorums/k335-recreation-reverts-generation.md): K335: `--recreate-lost-logs` recreated an outdated cluster state
- [k370-move-waits-for-a-site](bugs/quorums/k370-move-waits-for-a-site.md): K370: `move-tile` waits while a site is down
- [k379-discarded-abort](bugs/quorums/k379-discarded-abort.md): K379: an aborted write takes effect at the same owner
- [k419-failed-temporary-replica-hides-another](bugs/quorums/k419-failed-temporary-replica-hides-another.md): K419: a failed temporary replica delayed those of another site
- [k44-failed-disk-not-excluded](bugs/quorums/k44-failed-disk-not-excluded.md): K44: a voter with a failed disk was never excluded
- [k440-removal-beside-drained-machine](bugs/quorums/k440-removal-beside-drained-machine.md): K440: a removal waited while its site's other machine was drained
- [k45-cut-link-and-restart](bugs/quorums/k45-cut-link-and-restart.md): K45: a cut link and a restart stopped a tile
- [k462-unverified-state-voter](bugs/quorums/k462-unverified-state-voter.md): K462: a voter that was never verified is no witness
- [k492-move-to-temporary-replica-is-undone](bugs/quorums/k492-move-to-temporary-replica-is-undone.md): K492: a move to a tile's temporary replica is undone
- [k550-handover-delays-exclusion](bugs/quorums/k550-handover-delays-exclusion.md): K550: a temporary owner's handover waited for its failed partner
- [k560-accepted-loss-reuses-versions](bugs/quorums/k560-accepted-loss-reuses-versions.md): K560: an overlap's versions repeated after `accept-data-loss`
- [k564-lost-write-replaces-later-one](bugs/quorums/k564-lost-write-replaces-later-one.md): K564: a write that was given up replaced a later, acknowledged one
- [k569-advice-to-stop-during-copy](bugs/quorums/k569-advice-to-stop-during-copy.md): K569: the status advised a stop that halted a tile
- [k59-owner-cannot-report](bugs/quorums/k59-owner-cannot-report.md): K59: no repair while the owner could not reach the controller
- [k622-drain-waits-without-a-reason](bugs/quorums/k622-drain-waits-without-a-reason.md): K622: a second drain waited without a reason while a site was down
- [k64-two-voters-on-one-machine](bugs/quorums/k64-two-voters-on-one-machine.md): K64: two voters on one machine
- [k643-removal-blocks-fourth-site](bugs/quorums/k643-removal-blocks-fourth-site.md): K643: a generation that adds a fourth site and removes a temporary replica's node waits
- [k65-late-acknowledgements](bugs/quorums/k65-late-acknowledgements.md): K65: writes were accepted although no disk could commit them
- [k654-founder-without-state](bugs/quorums/k654-founder-without-state.md): K654: a new cluster stops if a disk is lost before its third machine has joined
- [k75-drain-lapses](bugs/quorums/k75-drain-lapses.md): K75: a drain lapsed when the machine's node was replaced
- [late-revision-delayed-failover](bugs/quorums/late-revision-delayed-failover.md): A late revision delayed a failover
- [new-witnesses-wait-for-wiped-voter](bugs/quorums/new-witnesses-wait-for-wiped-voter.md): Added machines waited for a wiped voter
- [third-replica-on-a-drained-machine](bugs/quorums/third-replica-on-a-drained-machine.md): A tile kept two replicas beside a running, drained machine
- [undeclarable-witness](bugs/quorums/undeclarable-witness.md): `declare-lost` ignored a machine that the cluster state waited for

### restored-directories

- [convert-refuses-lost-site](bugs/restored-directories/convert-refuses-lost-site.md): `snapshot convert` refused directories that lack one site
- [discarded-copy-after-two-gaps](bugs/restored-directories/discarded-copy-after-two-gaps.md): A discarded copy passed for an old one after two gaps
- [fork-without-branches](bugs/restored-directories/fork-without-branches.md): Copies from around an upgrade overwrote logs that had no branch
- [k100-base-of-discarded-history](bugs/restored-directories/k100-base-of-discarded-history.md): K100: a file from before a restore passed as current
- [k125-restore-remedy](bugs/restored-directories/k125-restore-remedy.md): K125: the manual's remedy for an unrestored directory failed after a topology change
- [k129-old-copy-revives-removed-tile](bugs/restored-directories/k129-old-copy-revives-removed-tile.md): K129: an old copy of a directory revived a removed tile
- [k136-discarded-nodes-serve-after-heal](bugs/restored-directories/k136-discarded-nodes-serve-after-heal.md): K136: nodes that ran on through a restore serve a removed tile after the heal
- [k146-owner-of-discarded-history](bugs/restored-directories/k146-owner-of-discarded-history.md): K146: an owner that ran on through a restore replaced the restored logs
- [k148-trusted-disk-after-handovers](bugs/restored-directories/k148-trusted-disk-after-handovers.md): K148: `--trust-local-disk` did not keep a later directory after a stop with SIGTERM
- [k160-old-copy-stops-its-tiles](bugs/restored-directories/k160-old-copy-stops-its-tiles.md): K160: an old copy stops its tiles
- [k167-owner-replaces-excluded-log](bugs/restored-directories/k167-owner-replaces-excluded-log.md): K167: an owner that ran on through a restore replaced the log of a replica that it had excluded
- [k174-discarded-owner-refills-voter](bugs/restored-directories/k174-discarded-owner-refills-voter.md): K174: an owner that ran on through a restore refills an emptied voter
- [k179-split-request](bugs/restored-directories/k179-split-request.md): K179: directories from different times restored a part of a request
- [k211-copy-with-an-unsynced-epoch](bugs/restored-directories/k211-copy-with-an-unsynced-epoch.md): K211: an old copy of the same history counted as another
- [k228-wiped-site-taken-for-restore](bugs/restored-directories/k228-wiped-site-taken-for-restore.md): K228: a wiped site passed for a restored backup
- [k250-convert-accepts-two-stops](bugs/restored-directories/k250-convert-accepts-two-stops.md): `snapshot convert` accepted directories of two stops, and a clone's (K250)
- [k252-earlier-cluster-serves](bugs/restored-directories/k252-earlier-cluster-serves.md): K252: old machines acknowledged writes after a snapshot restore
- [k253-old-copy-beside-empty-disk](bugs/restored-directories/k253-old-copy-beside-empty-disk.md): K253: an old copy beside an empty disk lost writes silently
- [k262-claims-granted-twice](bugs/restored-directories/k262-claims-granted-twice.md): K262: a lost claim was granted again without `reset-claims`
- [k286-restore-revives-tokens](bugs/restored-directories/k286-restore-revives-tokens.md): K286: a restore of directories revived revoked tokens
- [k296-site-on-old-copies](bugs/restored-directories/k296-site-on-old-copies.md): K296: one site on old copies passed for a restore
- [k348-running-copy-in-place](bugs/restored-directories/k348-running-copy-in-place.md): K348: a running node's copy kept a valid marker
- [k349-renumbering-on-new-hosts](bugs/restored-directories/k349-renumbering-on-new-hosts.md): K349: a renumbering on new hosts counted as a restore
- [k350-unmarked-backup-on-new-host](bugs/restored-directories/k350-unmarked-backup-on-new-host.md): K350: an unmarked backup did not start if one host had no record
- [k351-power-cut-during-restore](bugs/restored-directories/k351-power-cut-during-restore.md): K351: a power cut early in a restore left tiles waiting
- [k358-machines-without-a-notice](bugs/restored-directories/k358-machines-without-a-notice.md): K358: `--replace` notified only 32 machines
- [k409-nodes-without-a-notice](bugs/restored-directories/k409-nodes-without-a-notice.md): K409: `--replace` notified one node of each machine
- [k416-copy-from-before-a-move](bugs/restored-directories/k416-copy-from-before-a-move.md): K416: a copy from before a move left its tile waiting, with a false reason
- [k441-second-restore-forgets-replaced-cluster](bugs/restored-directories/k441-second-restore-forgets-replaced-cluster.md): K441: a second restore forgot the first replaced cluster
- [k442-clock-orders-two-restores](bugs/restored-directories/k442-clock-orders-two-restores.md): K442: one node that had run on stopped a restored cluster
- [k444-stray-copy-stops-original](bugs/restored-directories/k444-stray-copy-stops-original.md): K444: a stray restored copy stopped its original's nodes
- [k449-restore-stops-unnamed-cluster](bugs/restored-directories/k449-restore-stops-unnamed-cluster.md): K449: a restore stopped a cluster that the command did not name
- [k461-restore-during-upgrade](bugs/restored-directories/k461-restore-during-upgrade.md): K461: a restore during an upgrade waits for an acceptance
- [k501-convert-refuses-stop-after-replacement](bugs/restored-directories/k501-convert-refuses-stop-after-replacement.md): K501: `snapshot convert` refuses a true stop after a node's disk was replaced
- [k502-restore-demands-given-flag](bugs/restored-directories/k502-restore-demands-given-flag.md): K502: `snapshot restore` asked for a `--replace` that it had been given
- [k60-restore-from-rolling-backup](bugs/restored-directories/k60-restore-from-rolling-backup.md): K60: a cluster restored from a rolling backup had no working controller
- [k9-discarded-copy-at-upgrade](bugs/restored-directories/k9-discarded-copy-at-upgrade.md): K9: a discarded copy won at the upgrade from 94a9312
- [k9-k179-copies-of-different-times](bugs/restored-directories/k9-k179-copies-of-different-times.md): K9 and K179: directories of different times passed for a right restore
- [k9-later-copy-after-restore](bugs/restored-directories/k9-later-copy-after-restore.md): K9: a copy from before a restore overwrote the running cluster
- [k9-later-directory-at-restore](bugs/restored-directories/k9-later-directory-at-restore.md): K9: the logs of a directory that was not restored undid the restore
- [k97-interrupted-return](bugs/restored-directories/k97-interrupted-return.md): K97: an interrupted return after 32 missed restarts counted as another history
- [missed-restart-taken-for-fork](bugs/restored-directories/missed-restart-taken-for-fork.md): After 32 restarts, a replica that had missed one counted as another history
- [mixed-restore](bugs/restored-directories/mixed-restore.md): One directory that was not restored undid the restore
- [orphaned-replica](bugs/restored-directories/orphaned-replica.md): A replica of a discarded history kept redundancy from being restored
- [removal-notice-of-discarded-history](bugs/restored-directories/removal-notice-of-discarded-history.md): A node of a discarded history told members that they were removed
- [restart-during-rolling-backup](bugs/restored-directories/restart-during-rolling-backup.md): Status advised emptying every replica of a tile after a restore
- [restore-after-an-empty-cluster](bugs/restored-directories/restore-after-an-empty-cluster.md): The origin record stopped a restore
- [restored-copy-refused](bugs/restored-directories/restored-copy-refused.md): Copies of the restored backup were refused after a second start

### retries

- [k107-tile-removed-without-a-record](bugs/retries/k107-tile-removed-without-a-record.md): K107: a retry committed again on the successor of a tile that 94a9312 had removed
- [k110-advised-stamp-repeats](bugs/retries/k110-advised-stamp-repeats.md): K110: a restarted program got its previous process's producer ID
- [k111-proxy-repeat-on-reused-tile](bugs/retries/k111-proxy-repeat-on-reused-tile.md): K111: both clients applied a write twice if a proxy repeated it after its tile was added again
- [k112-grpc-policy-repeats-write](bugs/retries/k112-grpc-policy-repeats-write.md): K112: a gRPC retry policy applied a write twice
- [k117-write-error-without-outcome](bugs/retries/k117-write-error-without-outcome.md): K117: errors of `sheaf put` and `sheaf delete` lacked their outcome
- [k162-interrupted-removal](bugs/retries/k162-interrupted-removal.md): K162: an interrupted removal refuses new producers
- [k168-retry-on-recreated-tile](bugs/retries/k168-retry-on-recreated-tile.md): K168: a retry committed again after `--recreate-lost-logs`
- [k230-late-forwarded-write](bugs/retries/k230-late-forwarded-write.md): K230: a forwarded write applied seconds after its node had failed it
- [k247-late-write](bugs/retries/k247-late-write.md): K247: a write started seconds after its caller had given up
- [k25-browser-repeated-write](bugs/retries/k25-browser-repeated-write.md): K25: a committed write was reported as refused in a browser
- [k254-old-owner-starts-failed-write](bugs/retries/k254-old-owner-starts-failed-write.md): K254: an owner of 6f7d712 started a forwarded write that had failed
- [k26-retry-after-removed-name](bugs/retries/k26-retry-after-removed-name.md): K26: the retry of a committed request was reported as refused
- [k267-hedged-write-reported-as-refused](bugs/retries/k267-hedged-write-reported-as-refused.md): K267: a hedged gRPC write was reported as refused, and was applied
- [k27-dropped-predecessor](bugs/retries/k27-dropped-predecessor.md): K27: a request overtook a refused predecessor
- [k28-precondition-within-request](bugs/retries/k28-precondition-within-request.md): K28: a precondition ignored the earlier writes of its request
- [k344-backlog-outruns-stall-estimate](bugs/retries/k344-backlog-outruns-stall-estimate.md): K344, K345: a write that had waited inside the host still started late
- [k345-bulk-load-is-refused](bugs/retries/k345-bulk-load-is-refused.md): K345's fix: a healthy node refused a bulk load
- [k4-abandoned-write-overwrote-batch](bugs/retries/k4-abandoned-write-overwrote-batch.md): K4: an abandoned write overwrote a later batch
- [k493-backlogs-refuse-large-reads](bugs/retries/k493-backlogs-refuse-large-reads.md): K493: the backlogs of slow streams refused other clients' large reads
- [k562-retry-after-accepted-loss](bugs/retries/k562-retry-after-accepted-loss.md): K562: a retry committed twice after `accept-data-loss`
- [k76-grpc-retry-policies](bugs/retries/k76-grpc-retry-policies.md): K76: gRPC retry policies never applied
- [k83-disable-retries-reordered-writes](bugs/retries/k83-disable-retries-reordered-writes.md): K83: with DisableRetries, an earlier write overwrote a later one
- [k84-proxy-repeated-go-write](bugs/retries/k84-proxy-repeated-go-write.md): K84: a proxy's repetition applied a Go write twice
- [k85-retry-on-reused-tile](bugs/retries/k85-retry-on-reused-tile.md): K85: a retry committed again on a tile that was added again
- [k90-digest-of-identities](bugs/retries/k90-digest-of-identities.md): K90: an identical retry was refused as other writes
- [not-owner-as-failed-precondition](bugs/retries/not-owner-as-failed-precondition.md): A Go write that missed the owner looked like a failed precondition
- [removals-before-upgrade](bugs/retries/removals-before-upgrade.md): Three fixes missed what 94a9312 had removed or committed
- [unconditional-write-overtaken](bugs/retries/unconditional-write-overtaken.md): The Go client refused an unconditional write as overtaken

### status-and-commands

- [escaped-apply-summary](bugs/status-and-commands/escaped-apply-summary.md): apply printed its summary in quotes, with an escaped newline
- [k154-status-hides-lost-cluster-state](bugs/status-and-commands/k154-status-hides-lost-cluster-state.md): K154: status did not say that all replicas of the cluster state were lost
- [k268-stop-advice-ignores-relays](bugs/status-and-commands/k268-stop-advice-ignores-relays.md): K268: the only relay between two sites may stop
- [k269-stop-advice-ignores-memory](bugs/status-and-commands/k269-stop-advice-ignores-memory.md): K269: a machine whose tiles fit nowhere may restart
- [k271-repeated-restore](bugs/status-and-commands/k271-repeated-restore.md): K271: a repeated restore reported keys that an apply had deleted
- [k273-wrong-bias-verdicts](bugs/status-and-commands/k273-wrong-bias-verdicts.md): K273: `disagreements` names exact tiles, and misses a bias of half the modulus
- [k274-dashboard-misses-cut](bugs/status-and-commands/k274-dashboard-misses-cut.md): K274: the dashboard shows every overlap as agreed for 12 s after a cut
- [k30-stop-advice-evidence](bugs/status-and-commands/k30-stop-advice-evidence.md): K30: stop advice lacked evidence about the remaining voters
- [k30-stop-advice](bugs/status-and-commands/k30-stop-advice.md): K30: advice to stop a machine that a tile needed
- [k318-removed-machine-keeps-running](bugs/status-and-commands/k318-removed-machine-keeps-running.md): K318: `sheaf machine` keeps running after its removal
- [k319-dashboard-inspector](bugs/status-and-commands/k319-dashboard-inspector.md): K319: five mistakes of the dashboard's inspector and Readings layer
- [k320-manual-and-release](bugs/status-and-commands/k320-manual-and-release.md): K320: `snapshot save -` wrote a file, and the archive's examples did not build
- [k33-readiness](bugs/status-and-commands/k33-readiness.md): K33: ready without an owner
- [k355-drain-waits-for-a-relay](bugs/status-and-commands/k355-drain-waits-for-a-relay.md): K355: a drain waited for a relay that another machine could replace
- [k37-dashboard-omissions](bugs/status-and-commands/k37-dashboard-omissions.md): K37: the dashboard denied what exists, and showed old agreements without their age
- [k417-drain-trusts-delayed-report](bugs/status-and-commands/k417-drain-trusts-delayed-report.md): K417: `cluster drain` approved a stop seconds after another replica had died
- [k446-stop-advice-ignores-relayed-calls](bugs/status-and-commands/k446-stop-advice-ignores-relayed-calls.md): K446: the only relay of forwarded calls may stop
- [k476-status-overloads-large-nodes](bugs/status-and-commands/k476-status-overloads-large-nodes.md): K476: a status of nodes with thousands of tiles timed out, and caused failovers
- [k491-stop-approved-on-one-probe](bugs/status-and-commands/k491-stop-approved-on-one-probe.md): K491: a relay's stop was approved on one probe through a lossy one
- [k506-dead-target-keeps-relay-required](bugs/status-and-commands/k506-dead-target-keeps-relay-required.md): K506: a dead node kept the relay of its calls required
- [k570-machine-starts-nodes-serially](bugs/status-and-commands/k570-machine-starts-nodes-serially.md): `sheaf machine` added up its nodes' delays at a start (K570)
- [k572-stop-approved-beside-full-disk](bugs/status-and-commands/k572-stop-approved-beside-full-disk.md): `--can-stop` approved a machine beside a full disk (K572)
- [k635-status-shows-required-machine-as-drained](bugs/status-and-commands/k635-status-shows-required-machine-as-drained.md): K635: the status and the dashboard showed a machine as drained that could not stop
- [machine-stop-during-failed-start](bugs/status-and-commands/machine-stop-during-failed-start.md): `sheaf machine` exited 1 if it was stopped while a node failed to start
- [raw-control-characters](bugs/status-and-commands/raw-control-characters.md): K18: topology commands printed control characters raw
- [silent-exit](bugs/status-and-commands/silent-exit.md): A node exited with no message
- [stop-advice-on-long-round-trip](bugs/status-and-commands/stop-advice-on-long-round-trip.md): `--can-restart` refused a healthy cluster with long round trips

### storage

- [damaged-last-block](bugs/storage/damaged-last-block.md): Damage to a log's last block lost no write
- [disk-id-before-start](bugs/storage/disk-id-before-start.md): A checkpoint before the replicas' start stored disk ID 0
- [empty-node-on-full-disk](bugs/storage/empty-node-on-full-disk.md): An empty node exited on a full disk
- [files-deleted-during-allocation](bugs/storage/files-deleted-during-allocation.md): A node exited if its files were deleted during an allocation
- [k294-replicas-fill-disks](bugs/storage/k294-replicas-fill-disks.md): K294 and K322: the controller fills disks
- [k304-retained-changes-fill-disk](bugs/storage/k304-retained-changes-fill-disk.md): K304: retained changes keep a disk full
- [k353-repair-blocked-although-it-fits](bugs/storage/k353-repair-blocked-although-it-fits.md): K353: a repair onto an empty, equal spare was blocked
- [k473-checkpoint-needs-second-copy](bugs/storage/k473-checkpoint-needs-second-copy.md): K473: overwrites fill a disk that has no space for a checkpoint
- [late-direct-write](bugs/storage/late-direct-write.md): K1: a killed node's direct write overwrote its successor's records
- [parent-without-fsync](bugs/storage/parent-without-fsync.md): A parent directory without fsync kept a node from starting
- [self-filled-disk](bugs/storage/self-filled-disk.md): K46: a node filled its disk for good with its own files
- [unnoticed-file-loss](bugs/storage/unnoticed-file-loss.md): K2: a running node did not notice the loss of its files
- [unreadable-sector](bugs/storage/unreadable-sector.md): K41: one unreadable sector stopped every start
- [unscrubbed-sectors](bugs/storage/unscrubbed-sectors.md): A running node missed bad sectors outside its records
- [unsynced-copy](bugs/storage/unsynced-copy.md): K3: a node acknowledged writes on a copy that was not durable

### streams

- [k256-stream-omits-first-changes](bugs/streams/k256-stream-omits-first-changes.md): K256: a running stream omitted acknowledged requests
- [k257-named-tile-added-again](bugs/streams/k257-named-tile-added-again.md): K257: a stream dropped a named tile for good
- [k258-cursor-durable-before-output](bugs/streams/k258-cursor-durable-before-output.md): K258: `sheaf changes` synced its cursors but not its output
- [k259-district-keeps-former-fields](bugs/streams/k259-district-keeps-former-fields.md): K259: a district kept values of a former merge rule
- [k279-final-errors-of-outdated-node](bugs/streams/k279-final-errors-of-outdated-node.md): K279: an outdated node gave final errors for valid calls
- [k280-removed-tile-ends-label-token](bugs/streams/k280-removed-tile-ends-label-token.md): K280: removing a tile ended a label token's streams
- [k283-archive-nulls-and-missing-records](bugs/streams/k283-archive-nulls-and-missing-records.md): K283: the archive stored 0 as null, and replay hid the cause of "no record"
- [k307-streams-stall-at-restore](bugs/streams/k307-streams-stall-at-restore.md): K307: a stream or district watch stalled at a restore
- [k309-district-starves-healthy-overlaps](bugs/streams/k309-district-starves-healthy-overlaps.md): K309: a district starved a tile's healthy overlaps
- [k310-district-reports-backlog](bugs/streams/k310-district-reports-backlog.md): K310: a district reports healthy overlaps as `BACKLOG` (open on slow links)
- [k312-archiver-without-tiles](bugs/streams/k312-archiver-without-tiles.md): K312: the archiver panicked on a cluster without tiles
- [k314-change-exceeds-message-limit](bugs/streams/k314-change-exceeds-message-limit.md): K314: an accepted request became a change above gRPC's limit
- [k315-cursor-fails-although-backup-retains](bugs/streams/k315-cursor-fails-although-backup-retains.md): K315: a cursor failed although a backup retained its changes
- [k330-district-resumes-in-other-coordinates](bugs/streams/k330-district-resumes-in-other-coordinates.md): K330: a resumed district mixed two tiles' coordinates
- [k331-changes-lose-name-of-left-strip](bugs/streams/k331-changes-lose-name-of-left-strip.md): K331: retained changes lost the name of a strip that their tile had left
- [k337-until-now-succeeds-when-interrupted](bugs/streams/k337-until-now-succeeds-when-interrupted.md): K337: `changes --until-now` succeeded when it was interrupted
- [k339-resumption-exceeds-request-limit](bugs/streams/k339-resumption-exceeds-request-limit.md): K339: a large district or stream could not resume
- [k343-removed-strip-keeps-its-name](bugs/streams/k343-removed-strip-keeps-its-name.md): K343: the changes of a removed strip named its successor
- [k374-client-repeats-fragments](bugs/streams/k374-client-repeats-fragments.md): K374: the TypeScript client yielded a large request's writes twice
- [k384-cursor-waits-for-lost-machine](bugs/streams/k384-cursor-waits-for-lost-machine.md): K384: a trimmed cursor waited for a machine that was declared lost
- [k386-stream-waits-beyond-retention](bugs/streams/k386-stream-waits-beyond-retention.md): K386: a stream without a cursor waited beyond the retention
- [k387-archiver-skips-paused-backup](bugs/streams/k387-archiver-skips-paused-backup.md): K387: the archiver skipped what only a paused backup retained
- [k414-tile-added-and-removed-during-stop](bugs/streams/k414-tile-added-and-removed-during-stop.md): K414: a resumed stream lacked a tile that existed only during its stop
- [k418-cursors-without-revision](bugs/streams/k418-cursors-without-revision.md): K418: a consumer without a revision missed the gap of an added tile
- [k451-watch-stays-unsettled-after-finalization](bugs/streams/k451-watch-stays-unsettled-after-finalization.md): K451: an idle watch stayed unsettled after the finalization
- [k452-moved-bound-is-not-reported](bugs/streams/k452-moved-bound-is-not-reported.md): K452: a district could keep an outdated bound of expired values
- [k472-empty-scope-has-no-cursor](bugs/streams/k472-empty-scope-has-no-cursor.md): K472: the consumer of an empty scope resumed like a new one
- [k505-scope-cursor-outlasts-restore](bugs/streams/k505-scope-cursor-outlasts-restore.md): K505: the cursor under the empty name outlasted a restore
- [k515-cut-off-region-reports-caught-up](bugs/streams/k515-cut-off-region-reports-caught-up.md): K515: a stream at a cut-off region reported that it had caught up
- [k541-cursor-of-named-tile-deleted](bugs/streams/k541-cursor-of-named-tile-deleted.md): K541: `sheaf changes` deleted the cursor of a named tile at its removal
- [k561-ttl-removal-drops-notices](bugs/streams/k561-ttl-removal-drops-notices.md): K561: removing a field's TTL dropped expiries from the change stream
- [k567-accepted-loss-hides-gap](bugs/streams/k567-accepted-loss-hides-gap.md): K567: a stream passed an accepted loss without a gap
- [k590-last-cursor-is-dropped](bugs/streams/k590-last-cursor-is-dropped.md): K590: a consumer of all tiles lost its last cursor, and then skipped changes
- [k591-archiver-refuses-removed-tile](bugs/streams/k591-archiver-refuses-removed-tile.md): K591: `sheaf archive --tiles` did not restart after the removal of one of its tiles
- [k611-stopped-tile-hides-gap](bugs/streams/k611-stopped-tile-hides-gap.md): K611: the acceptance of a stopped tile kept its cursors and producers
- [k612-added-tile-hides-loss](bugs/streams/k612-added-tile-hides-loss.md): K612: a stream of all tiles passed an added tile's loss without a gap
- [k641-archiver-repeats-or-omits-removal](bugs/streams/k641-archiver-repeats-or-omits-removal.md): K641: `sheaf archive --tiles` records a tile's removal repeatedly, or not at all
- [k653-clock-step-hides-loss](bugs/streams/k653-clock-step-hides-loss.md): K653: a clock step hides an accepted loss from a label's stream
- [k656-change-of-briefly-joined-strip](bugs/streams/k656-change-of-briefly-joined-strip.md): K656: a retained change names no strip at cluster version 7
- [k660-dropped-last-cursor](bugs/streams/k660-dropped-last-cursor.md): K660: dropping the last cursor lets `--from-now` skip changes

### tests

- [clock-jump-after-frozen-clock](bugs/tests/clock-jump-after-frozen-clock.md): The verifier's frozen clock jumped after the fault had ended
- [coverage-after-shedding-and-relay-checks](bugs/tests/coverage-after-shedding-and-relay-checks.md): Shedding and the checks of other relays had narrowed four tests
- [disk-use-after-replica-lag](bugs/tests/disk-use-after-replica-lag.md): The test of bounded disk use failed on a busy host
- [dropped-planted-bugs](bugs/tests/dropped-planted-bugs.md): KT4: three planted bugs had left the catalog
- [expiry-deadline-during-a-stall](bugs/tests/expiry-deadline-during-a-stall.md): The verifier finds late expiries on a starved host
- [k448-checker-lacks-replayed-headers](bugs/tests/k448-checker-lacks-replayed-headers.md): K448: the simulator's checker lacked the headers of a restarted process
- [kt10-probe-excuses-known-bugs](bugs/tests/kt10-probe-excuses-known-bugs.md): KT10: the simulator excused two known bugs, and rescued restores
- [kt11-refusal-judged-at-400-ms](bugs/tests/kt11-refusal-judged-at-400-ms.md): KT11: `sheaf verify` judged the refusal of 100 ms at 400 ms
- [kt12-untraced-seeds](bugs/tests/kt12-untraced-seeds.md): KT12: six failed seeds had not been traced
- [kt13-port-collision](bugs/tests/kt13-port-collision.md): KT13: a port collision failed CI, and its fix has no test
- [kt2-recovery-under-starvation](bugs/tests/kt2-recovery-under-starvation.md): `sheaf verify` seed 52103 does not recover while its CPU is saturated
- [kt3-forwarding-races](bugs/tests/kt3-forwarding-races.md): KT3: two data races in forwarding
- [kt30-checks-moved-behind-the-finalization](bugs/tests/kt30-checks-moved-behind-the-finalization.md): KT30: upgrade tests checked less before the finalization
- [kt31-checker-rejects-a-correct-refusal](bugs/tests/kt31-checker-rejects-a-correct-refusal.md): KT31: the simulator took a correct refusal of a restore for a violation
- [kt45-refused-repeated-restore](bugs/tests/kt45-refused-repeated-restore.md): KT45: the checker and a node disagree about a repeated restore
- [kt46-checker-compares-present-cells](bugs/tests/kt46-checker-compares-present-cells.md): KT46: the checker of districts can require a write that the version lacks
- [kt5-operator-removes-dead-machines](bugs/tests/kt5-operator-removes-dead-machines.md): KT5: the simulator removes dead machines for the product
- [kt6-checker-exemptions](bugs/tests/kt6-checker-exemptions.md): KT6: `sheaf verify` excused more than the promises do
- [kt7-omitted-test-cases](bugs/tests/kt7-omitted-test-cases.md): KT7: two tests omitted a failing seed and the default setting
- [kt9-energy-ratio-by-seed](bugs/tests/kt9-energy-ratio-by-seed.md): KT9: the test of gossip by energy passes at its seed, and not at all others
- [kt9-wiped-site-limit-and-seed](bugs/tests/kt9-wiped-site-limit-and-seed.md): KT9: the test of a wiped site has a raised limit, and passes only at its seed
- [masked-planted-bugs](bugs/tests/masked-planted-bugs.md): Six planted bugs no longer failed their scenarios
- [one-way-failure-at-one-phase](bugs/tests/one-way-failure-at-one-phase.md): A one-way failure was tested at only one phase of the rounds
- [ordering-in-server-and-client-tests](bugs/tests/ordering-in-server-and-client-tests.md): Tests of the server and the client assumed an order of events
- [redirected-write-test-answers-other-call](bugs/tests/redirected-write-test-answers-other-call.md): A test of a redirected write answered the wrong call
- [redundancy-deadline-equals-cooldown](bugs/tests/redundancy-deadline-equals-cooldown.md): The deadline for redundancy equalled a documented cooldown
- [retransmitted-write-after-convergence](bugs/tests/retransmitted-write-after-convergence.md): `sheaf verify` reported P2 for a write that TCP delivered late
- [rules-ignore-network-conditions](bugs/tests/rules-ignore-network-conditions.md): Scenario rules ignored the network's conditions silently
- [settled-status-under-load](bugs/tests/settled-status-under-load.md): An upgrade test waited for a settled cluster while it wrote
- [tests-on-a-busy-host](bugs/tests/tests-on-a-busy-host.md): Real-time tests failed now and then
- [unchecked-timed-reads](bugs/tests/unchecked-timed-reads.md): sheaf bench did not check its timed reads

### tokens-and-credentials

- [k285-revoked-token-completes-calls](bugs/tokens-and-credentials/k285-revoked-token-completes-calls.md): A revoked token completed its open calls (K285)
- [k287-rotation-with-stopped-machine](bugs/tokens-and-credentials/k287-rotation-with-stopped-machine.md): A rotation split the cluster, and broke Node.js clients (K287)
- [k288-rotation-prevents-going-back](bugs/tokens-and-credentials/k288-rotation-prevents-going-back.md): A rotation before the finalization prevented going back (K288)
- [k290-converted-snapshot-holds-tokens](bugs/tokens-and-credentials/k290-converted-snapshot-holds-tokens.md): A converted snapshot held the tokens' hashes (K290)
- [k291-pods-share-all-keys](bugs/tokens-and-credentials/k291-pods-share-all-keys.md): Every Kubernetes pod could read all nodes' keys (K291)
- [k292-certificate-of-another-host](bugs/tokens-and-credentials/k292-certificate-of-another-host.md): A machine got the certificate of another host (K292)
- [k336-go-client-keeps-replaced-token](bugs/tokens-and-credentials/k336-go-client-keeps-replaced-token.md): The Go client kept a token that had been replaced (K336)
- [k338-stalled-token-function](bugs/tokens-and-credentials/k338-stalled-token-function.md): A stalled token function blocked the TypeScript client (K338)
- [k413-multiplexed-read-outlasts-label](bugs/tokens-and-credentials/k413-multiplexed-read-outlasts-label.md): K413: a multiplexed read returned values from after its tile had left the token's scope
- [k471-rotation-omits-added-node](bugs/tokens-and-credentials/k471-rotation-omits-added-node.md): K471: a rotation with an outdated topology file cut off a node
- [k507-rotation-drops-host](bugs/tokens-and-credentials/k507-rotation-drops-host.md): K507: a rotation with an outdated topology file dropped a node's host
- [k571-added-node-gets-revoked-keys](bugs/tokens-and-credentials/k571-added-node-gets-revoked-keys.md): A node that was added again got a stolen machine's keys (K571)

### topology-changes

- [epoch-gap-exceeds-margin](bugs/topology-changes/epoch-gap-exceeds-margin.md): A reused overlap name agreed on a lower version after restarts
- [exited-node-holds-removed-tile](bugs/topology-changes/exited-node-holds-removed-tile.md): A node that had exited still blocked a tile's name
- [k105-versions-beyond-margin](bugs/topology-changes/k105-versions-beyond-margin.md): K105: restarts without a controller lowered a reused overlap's version
- [k109-rejoined-strip](bugs/topology-changes/k109-rejoined-strip.md): K109: a tile that joined a strip again showed its older value over its newer write
- [k12-removed-tile-still-served](bugs/topology-changes/k12-removed-tile-still-served.md): K12: a removed tile acknowledged writes under a reused name
- [k120-removal-shown-before-stored](bugs/topology-changes/k120-removal-shown-before-stored.md): K120: a tile's name was freed before its replicas had stored the removal
- [k121-rejoin-through-lagging-neighbour](bugs/topology-changes/k121-rejoin-through-lagging-neighbour.md): K121: a tile that joined a strip again reported agreement without its own write
- [k122-rejoin-waits-for-third-tile](bugs/topology-changes/k122-rejoin-waits-for-third-tile.md): K122: a tile that joins a strip again waits for all of the strip's tiles
- [k124-abandonment-ends-joins](bugs/topology-changes/k124-abandonment-ends-joins.md): K124: `--abandon-writes` ended the joins of tiles without cells
- [k128-outgoing-voter-of-removed-tile](bugs/topology-changes/k128-outgoing-voter-of-removed-tile.md): K128: a new controller omitted an outgoing voter from a removed tile's holders
- [k131-false-agreement-after-rejoin](bugs/topology-changes/k131-false-agreement-after-rejoin.md): K131: two false agreements around a tile that joined a strip again
- [k135-dead-paired-holder-blocks-removal](bugs/topology-changes/k135-dead-paired-holder-blocks-removal.md): K135: removing a dead node needs `--abandon-writes` for a tile removal that it has stored
- [k144-repair-reserves-removed-name](bugs/topology-changes/k144-repair-reserves-removed-name.md): K144: a removal during a repair reserves the tile's name
- [k149-recreated-log-lowers-versions](bugs/topology-changes/k149-recreated-log-lowers-versions.md): K149: agreed versions fell after `--recreate-lost-logs`
- [k15-outdated-file](bugs/topology-changes/k15-outdated-file.md): K15: a second operator's file reverted the first one's change
- [k155-recreated-neighbours-agree](bugs/topology-changes/k155-recreated-neighbours-agree.md): K155: recreated tiles agreed on an empty strip whose cells had survived
- [k164-join-after-abandonment](bugs/topology-changes/k164-join-after-abandonment.md): K164: a join after an abandonment waits for a third tile
- [k201-finalization-waits-for-lost-machines](bugs/topology-changes/k201-finalization-waits-for-lost-machines.md): K201: the finalization waited for machines that were declared lost
- [k210-late-closing](bugs/topology-changes/k210-late-closing.md): K210: a delayed step closed a cluster that its repeat had refused
- [k23-renamed-overlap](bugs/topology-changes/k23-renamed-overlap.md): K23: a renamed overlap kept its old definition
- [k249-lost-tile-excuses-running-one](bugs/topology-changes/k249-lost-tile-excuses-running-one.md): K249: `--abandon-writes` lost the writes of a running tile
- [k272-dropped-edit](bugs/topology-changes/k272-dropped-edit.md): K272: apply reported success for an edit that it dropped
- [k297-added-tile-without-temporary-replicas](bugs/topology-changes/k297-added-tile-without-temporary-replicas.md): K297: a tile added while a site is down gets no temporary replicas
- [k305-backup-compiles-before-installing](bugs/topology-changes/k305-backup-compiles-before-installing.md): K305: a safe apply stops a tile until its backups have compiled theirs
- [k316-pinned-tile-leaves](bugs/topology-changes/k316-pinned-tile-leaves.md): K316: a pinned tile leaves its node when a failed machine returns
- [k352-state-source-behind-one-way-cut](bugs/topology-changes/k352-state-source-behind-one-way-cut.md): K352: a backup kept asking a cut-off node for the cluster state
- [k36-topology-get-printed-old-generation](bugs/topology-changes/k36-topology-get-printed-old-generation.md): K36: topology get printed a cut-off node's old generation
- [k5-reused-strip-or-field](bugs/topology-changes/k5-reused-strip-or-field.md): K5: a write to a strip or field that was added again vanished
- [k53-creation-stalls](bugs/topology-changes/k53-creation-stalls.md): K53: an added tile was never created
- [k56-interrupted-apply](bugs/topology-changes/k56-interrupted-apply.md): K56: an interrupted change took effect, and two changes delayed each other
- [k57-join-outside-tree](bugs/topology-changes/k57-join-outside-tree.md): K57: a joining tile waited for one particular neighbour
- [k87-owner-misses-departure](bugs/topology-changes/k87-owner-misses-departure.md): K87: a new owner accepted writes to a strip that its tile had left
- [removal-marker-after-power-loss](bugs/topology-changes/removal-marker-after-power-loss.md): A removal marker returned after a power loss
