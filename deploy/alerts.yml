# Example Prometheus alert rules. They assume that the job "sheaf" scrapes every node; docs/operate/metrics.md
# describes the metrics. A range must hold several samples at the default scrape interval of 1m.
# Check changes with `promtool test rules alerts_test.yml`.
groups:
  - name: sheafstore
    rules:
      - alert: SheafNodeDown
        expr: up{job="sheaf"} == 0 or sheaf_event_loop_responsive == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Its tiles have moved to their backups, and get new replicas after the repair delay if a spare machine exists. Restart the node, or remove it from the topology.

      # Nodes are scraped at different times, so after a handover the latest samples of both owners may lack the
      # tile. The range, which must exceed the scrape interval, keeps the former owner's count until then.
      # The absent term keeps the alert firing when no node is left to report.
      - alert: SheafTilesUnavailable
        # The first term tolerates staggered scrapes, but counts a tile that moves at both owners. The second counts it once, and
        # needs a lasting sign of a fault instead: a replica without a writable owner, or two nodes that are down.
        expr: |
          sum by (job) (max_over_time((sheaf_owned_tiles - sheaf_unwritable_tiles)[75s:5s])) < max by (job) (sheaf_topology_tiles)
            or quantile_over_time(0.5, sum by (job) (sheaf_owned_tiles - sheaf_unwritable_tiles)[2m:5s]) < max by (job) (sheaf_topology_tiles)
              and on (job) (
                min_over_time((sheaf_ownerless_tiles + sheaf_unwritable_tiles)[150s:5s]) > 0
                  or count by (job) (max_over_time(up[150s]) == 0) > 1
              )
            or 0 * absent(sheaf_topology_tiles{job="sheaf"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value }} tiles have an owner that accepts writes"
          description: "`sheaf status` lists the others and what they wait for. If a machine will never return, use `sheaf cluster declare-lost`."

      - alert: SheafSiteLinkFailed
        expr: sum by (job, peer_site) (sheaf_relayed_peers) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Site {{ $labels.peer_site }} is reached only through a third site"
          description: The link between two sites is cut or loses packets. Each of its ends raises this alert. Repair it before another link or site fails.

      - alert: SheafFailoversRecur
        expr: changes(sheaf_failovers_total[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps taking tiles over from a silent owner"
          description: Look for pauses, overload or packet loss at the nodes that it backs up, or raise --failure-timeout.

      - alert: SheafTilesNotReturned
        expr: sheaf_moved_tiles > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} owns {{ $value }} tiles that prefer another node"
          description: They return once that node is healthy and has caught up. Until then this node carries their load.

      - alert: SheafNodeNotReady
        expr: sheaf_node_state{state!="ready"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.state }} and refuses writes"
          description: Its /readyz and `sheaf status` say what it waits for.

      - alert: SheafNodeUnhealthy
        expr: sheaf_node_unhealthy == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gives its tiles away: {{ $labels.reason }}"
          description: Its /readyz and its log have the measurements. Its replicas are rebuilt elsewhere after the repair delay.

      # A checkpoint is written before the files that it replaces are deleted, so the disk needs a large reserve.
      - alert: SheafDiskFilling
        expr: |
          sheaf_disk_free_bytes / sheaf_disk_capacity_bytes < 0.2
            or sheaf_disk_free_bytes / sheaf_disk_capacity_bytes < 0.5 and predict_linear(sheaf_disk_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} left"
          description: Less than a fifth is free, or it will be full within 6 hours. Enlarge it, or add a machine.

      # A node without a memory limit has the capacity 0.
      - alert: SheafMemoryFilling
        expr: |
          sheaf_memory_free_bytes / (sheaf_memory_capacity_bytes > 0) < 0.2
            or sheaf_memory_free_bytes / (sheaf_memory_capacity_bytes > 0) < 0.5 and predict_linear(sheaf_memory_free_bytes[1h], 6 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its memory left"
          description: Less than a fifth is free, or it will be full within 6 hours. It may be unable to take a failed machine's tiles. Raise its limit, or add a machine.

      - alert: SheafMemoryFull
        expr: sheaf_memory_free_bytes <= 0 and sheaf_memory_capacity_bytes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The tiles of {{ $labels.instance }} accept only deletes"
          description: Raise its memory limit, add a machine, or delete keys.

      - alert: SheafDiskFull
        expr: sheaf_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full"
          description: The node resumes by itself once there is free space. Do not delete its data directory.

      - alert: SheafBackupLost
        expr: sheaf_backup_reachable == 0 or sheaf_backup_counted == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its backup {{ $labels.backup }}"
          description: Stop or wipe no other machine until `sheaf status` reports that redundancy is restored.

      - alert: SheafCommitTimeouts
        expr: increase(sheaf_aborts_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Writes on {{ $labels.instance }} missed the commit timeout"
          description: Check its disk and the network to its backups.

      - alert: SheafWritesSlow
        expr: histogram_quantile(0.99, rate(sheaf_write_duration_seconds_bucket[5m])) > 0.03
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "p99 acknowledgement on {{ $labels.instance }} is {{ $value | humanizeDuration }}"
          description: Compare sheaf_disk_append_seconds on the node and on its backups, and check its CPU.

      - alert: SheafReadsUnsettled
        expr: |
          sum without (status) (rate(sheaf_overlap_reads_total{status="unsettled"}[5m]))
            / sum without (status) (rate(sheaf_overlap_reads_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the reads on {{ $labels.instance }} are unsettled"
          description: "`sheaf status` lists the worst overlaps with their reasons."

      - alert: SheafResidualUnknown
        expr: sheaf_unknown_residual_overlaps > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot measure {{ $value }} overlaps"
          description: Their other tiles are silent or have another definition. The two sides may differ by any amount.

      - alert: SheafBudgetExhausted
        expr: |
          rate(sheaf_peer_sent_bytes_total[5m]) / (sheaf_peer_budget_bytes_per_second > 0) > 0.9
            or rate(sheaf_peer_sent_packets_total[5m]) / (sheaf_peer_budget_packets_per_second > 0) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses its whole {{ $labels.class }} budget"
          description: This is normal for a short time after a partition. If it lasts, raise the budget or move tiles.

      - alert: SheafOverloaded
        expr: sum without (method) (rate(sheaf_api_failures_total{code="resource_exhausted"}[3m])) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because of overload"
          description: sheaf_api_limit_refusals_total names the limit, unless it is the node's own write queue.

      - alert: SheafGenerationsDiffer
        expr: max by (job) (sheaf_topology_generation) != min by (job) (sheaf_topology_generation)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Nodes run different topology generations
          description: A node takes a new generation from any peer, so one that lags is cut off from its peers. `sheaf status` lists it.

      - alert: SheafNoController
        expr: max by (job) (sheaf_controller) == 0 or absent(sheaf_controller{job="sheaf"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster has no controller
          description: "Tiles with two running replicas are still served, but no lost replica is rebuilt. `sheaf status` names the nodes that the controller needs."

      - alert: SheafControllerBlocked
        expr: sheaf_controller_activity_tiles{kind="blocked"} > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The controller cannot repair or move {{ $value }} tiles"
          description: "`sheaf status` says why. Usually a spare machine is missing."

      - alert: SheafMachineStillDrained
        expr: sheaf_node_drained == 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been drained for a day"
          description: "Use `sheaf cluster undrain`, or remove it from the topology."

      - alert: SheafTileBiased
        expr: max by (job, field, tile) (abs(sheaf_tile_bias))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Tile {{ $labels.tile }} reads {{ $labels.field }} off by {{ $value | printf \"%.4g\" }}"
          description: "All of its neighbours differ from it alike. Repair its sensor, or use `sheaf topology calibrate --readings`."

      - alert: SheafReadingsDisagree
        expr: sum by (job, field) (sheaf_disagreeing_overlaps) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The readings of {{ $labels.field }} differ beyond its tolerance on {{ $value }} overlaps"
          description: "`sheaf disagreements` ranks them, and names the biased tiles."
