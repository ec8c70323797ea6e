# Tests of alerts.yml at Prometheus's default intervals: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: every alert fires during its fault
    # Scrapes drift against evaluations, so a range of 1m never holds two samples.
    interval: 61s
    input_series:
      - {series: 'up{job="sheaf", instance="n1"}', values: 0x1500}
      - {series: 'sheaf_owned_tiles{job="sheaf"}', values: 3x1500}
      - {series: 'sheaf_unwritable_tiles{job="sheaf"}', values: 1x1500}
      - {series: 'sheaf_topology_tiles{job="sheaf"}', values: 3x1500}
      - {series: sheaf_failovers_total, values: 0+1x1500}
      - {series: sheaf_moved_tiles, values: 1x1500}
      - {series: 'sheaf_relayed_peers{peer_site="s1"}', values: 1x1500}
      - {series: 'sheaf_relayed_peers{peer_site="s2"}', values: 0x1500}
      - {series: 'sheaf_node_state{state="recovering"}', values: 1x1500}
      - {series: 'sheaf_node_unhealthy{reason="slow_disk"}', values: 1x1500}
      - {series: sheaf_disk_full, values: 1x1500}
      - {series: 'sheaf_backup_reachable{backup="n1"}', values: 0x1500}
      - {series: sheaf_aborts_total, values: 0+1x1500}
      - {series: 'sheaf_write_duration_seconds_bucket{le="0.01"}', values: 0+90x1500}
      - {series: 'sheaf_write_duration_seconds_bucket{le="0.1"}', values: 0+100x1500}
      - {series: 'sheaf_write_duration_seconds_bucket{le="+Inf"}', values: 0+100x1500}
      - {series: 'sheaf_overlap_reads_total{status="agreed"}', values: 0+98x1500}
      - {series: 'sheaf_overlap_reads_total{status="unsettled"}', values: 0+2x1500}
      - {series: sheaf_unknown_residual_overlaps, values: 1x1500}
      - {series: 'sheaf_peer_sent_bytes_total{class="agreement"}', values: 0+6000x1500}
      - {series: 'sheaf_peer_budget_bytes_per_second{class="agreement"}', values: 100x1500}
      - {series: 'sheaf_peer_sent_packets_total{class="gossip"}', values: 0+6000x1500}
      - {series: 'sheaf_peer_budget_packets_per_second{class="gossip"}', values: 100x1500}
      - {series: 'sheaf_api_failures_total{method="Write", code="resource_exhausted"}', values: 0+1x1500}
      - {series: 'sheaf_topology_generation{job="sheaf", instance="n0"}', values: 2x1500}
      - {series: 'sheaf_topology_generation{job="sheaf", instance="n2"}', values: 1x1500}
      - {series: 'sheaf_controller{job="sheaf"}', values: 0x1500}
      - {series: 'sheaf_controller_activity_tiles{kind="blocked"}', values: 1x1500}
      - {series: sheaf_node_drained, values: 1x1500}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SheafNodeDown"}', value: 1}
          - {labels: '{alertname="SheafTilesUnavailable"}', value: 1}
          - {labels: '{alertname="SheafSiteLinkFailed"}', value: 1}
          - {labels: '{alertname="SheafFailoversRecur"}', value: 1}
          - {labels: '{alertname="SheafTilesNotReturned"}', value: 1}
          - {labels: '{alertname="SheafNodeNotReady"}', value: 1}
          - {labels: '{alertname="SheafNodeUnhealthy"}', value: 1}
          - {labels: '{alertname="SheafDiskFull"}', value: 1}
          - {labels: '{alertname="SheafBackupLost"}', value: 1}
          - {labels: '{alertname="SheafCommitTimeouts"}', value: 1}
          - {labels: '{alertname="SheafWritesSlow"}', value: 1}
          - {labels: '{alertname="SheafReadsUnsettled"}', value: 1}
          - {labels: '{alertname="SheafResidualUnknown"}', value: 1}
          - {labels: '{alertname="SheafBudgetExhausted"}', value: 2}
          - {labels: '{alertname="SheafOverloaded"}', value: 1}
          - {labels: '{alertname="SheafGenerationsDiffer"}', value: 1}
          - {labels: '{alertname="SheafNoController"}', value: 1}
          - {labels: '{alertname="SheafControllerBlocked"}', value: 1}
      - expr: count(ALERTS{alertname="SheafMachineStillDrained", alertstate="firing"})
        eval_time: 24h1m
        exp_samples: [{labels: "{}", value: 1}]

  - name: a disk or the memory alerts while it fills, and not while it is steady or has no limit
    interval: 1m
    input_series:
      - {series: 'sheaf_disk_capacity_bytes{instance="low"}', values: 1000x90}
      - {series: 'sheaf_disk_free_bytes{instance="low"}', values: 150x90}
      - {series: 'sheaf_disk_capacity_bytes{instance="falling"}', values: 1000x90}
      - {series: 'sheaf_disk_free_bytes{instance="falling"}', values: 550-2x90}
      - {series: 'sheaf_disk_capacity_bytes{instance="steady"}', values: 1000x90}
      - {series: 'sheaf_disk_free_bytes{instance="steady"}', values: 300x90}
      - {series: 'sheaf_memory_capacity_bytes{instance="falling"}', values: 1000x90}
      - {series: 'sheaf_memory_free_bytes{instance="falling"}', values: 550-2x90}
      - {series: 'sheaf_memory_capacity_bytes{instance="full"}', values: 1000x90}
      - {series: 'sheaf_memory_free_bytes{instance="full"}', values: 0x90}
      - {series: 'sheaf_memory_capacity_bytes{instance="steady"}', values: 1000x90}
      - {series: 'sheaf_memory_free_bytes{instance="steady"}', values: 300x90}
      - {series: 'sheaf_memory_capacity_bytes{instance="unlimited"}', values: 0x90}
      - {series: 'sheaf_memory_free_bytes{instance="unlimited"}', values: 0x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname=~"Sheaf(Disk|Memory).*"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="SheafDiskFilling", instance="low"}', value: 1}
          - {labels: '{alertname="SheafDiskFilling", instance="falling"}', value: 1}
          - {labels: '{alertname="SheafMemoryFilling", instance="falling"}', value: 1}
          - {labels: '{alertname="SheafMemoryFilling", instance="full"}', value: 1}
          - {labels: '{alertname="SheafMemoryFull", instance="full"}', value: 1}

  - name: no alert fires for a healthy node with one short burst of load
    interval: 61s
    input_series:
      - {series: 'up{job="sheaf", instance="n0"}', values: 1x30}
      - {series: 'sheaf_owned_tiles{job="sheaf"}', values: 3x30}
      - {series: 'sheaf_unwritable_tiles{job="sheaf"}', values: 0x30}
      - {series: 'sheaf_topology_tiles{job="sheaf"}', values: 3x30}
      - {series: sheaf_failovers_total, values: 0x10 1x19}
      - {series: 'sheaf_node_state{state="ready"}', values: 1x30}
      - {series: 'sheaf_node_state{state="recovering"}', values: 0x30}
      - {series: 'sheaf_peer_sent_bytes_total{class="gossip"}', values: 0x10 6000 12000x18}
      - {series: 'sheaf_peer_budget_bytes_per_second{class="gossip"}', values: 100x30}
      - {series: 'sheaf_peer_sent_packets_total{class="commit"}', values: 0+6000x30}
      - {series: 'sheaf_peer_budget_packets_per_second{class="commit"}', values: 0x30}
      - {series: 'sheaf_api_failures_total{method="Write", code="resource_exhausted"}', values: 0x10 500x19}
      - {series: 'sheaf_controller{job="sheaf", instance="n0"}', values: 0x30}
      - {series: 'sheaf_controller{job="sheaf", instance="n1"}', values: 1x30}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: []}

  - name: the critical alerts keep firing when the last node dies
    interval: 1m
    input_series:
      - {series: 'up{job="sheaf", instance="n0"}', values: 1x9 0x20}
      - {series: 'sheaf_owned_tiles{job="sheaf", instance="n0"}', values: 1x9 stale}
      - {series: 'sheaf_unwritable_tiles{job="sheaf", instance="n0"}', values: 1x9 stale}
      - {series: 'sheaf_topology_tiles{job="sheaf", instance="n0"}', values: 3x9 stale}
      - {series: 'sheaf_controller{job="sheaf", instance="n0"}', values: 0x9 stale}
    promql_expr_test:
      - expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing", severity="critical"}[19m30s]))
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="SheafTilesUnavailable"}', value: 20}
          - {labels: '{alertname="SheafNoController"}', value: 20}

  - name: no alert fires for handovers between staggered scrapes
    # n0 hands a tile over just before each of its scrapes, and n1 is scraped 30s later.
    interval: 30s
    input_series:
      - {series: 'sheaf_owned_tiles{job="sheaf", instance="n0"}', values: 4 _ 4 _ 3 _ 2 _ 1 _ 0 _ 0 _ 0}
      - {series: 'sheaf_owned_tiles{job="sheaf", instance="n1"}', values: 0 0 _ 0 _ 1 _ 2 _ 3 _ 4 _ 4}
      - {series: 'sheaf_unwritable_tiles{job="sheaf", instance="n0"}', values: 0x14}
      - {series: 'sheaf_unwritable_tiles{job="sheaf", instance="n1"}', values: 0x14}
      - {series: 'sheaf_topology_tiles{job="sheaf", instance="n0"}', values: 4x14}
      - {series: 'sheaf_controller{job="sheaf", instance="n0"}', values: 1x14}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[7m])', eval_time: 7m, exp_samples: []}

  - name: a tile is unavailable while another changes its owner at every scrape
    # In job a, n2 has the last replica of the tile. In job b, all its replicas are down.
    interval: 30s
    input_series:
      - {series: 'sheaf_owned_tiles{job="a", instance="n0"}', values: 1 0 1 0 1 0 1 0 1 0 1 0 1}
      - {series: 'sheaf_owned_tiles{job="a", instance="n1"}', values: 0 1 0 1 0 1 0 1 0 1 0 1 0}
      - {series: 'sheaf_unwritable_tiles{job="a", instance="n0"}', values: 0x12}
      - {series: 'sheaf_unwritable_tiles{job="a", instance="n1"}', values: 0x12}
      - {series: 'sheaf_topology_tiles{job="a", instance="n0"}', values: 2x12}
      - {series: 'sheaf_owned_tiles{job="b", instance="n0"}', values: 1 0 1 0 1 0 1 0 1 0 1 0 1}
      - {series: 'sheaf_owned_tiles{job="b", instance="n1"}', values: 0 1 0 1 0 1 0 1 0 1 0 1 0}
      - {series: 'sheaf_unwritable_tiles{job="b", instance="n0"}', values: 0x12}
      - {series: 'sheaf_unwritable_tiles{job="b", instance="n1"}', values: 0x12}
      - {series: 'sheaf_topology_tiles{job="b", instance="n0"}', values: 2x12}
      - {series: 'sheaf_unwritable_tiles{job="a", instance="n2"}', values: 0x12}
      - {series: 'sheaf_ownerless_tiles{job="a", instance="n2"}', values: 1x12}
      - {series: 'up{job="b", instance="n2"}', values: 0x12}
      - {series: 'up{job="b", instance="n3"}', values: 0x12}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="SheafTilesUnavailable", alertstate="firing", job!="sheaf"})
        eval_time: 5m
        exp_samples:
          - {labels: '{job="a"}', value: 1}
          - {labels: '{job="b"}', value: 1}

  - name: no alert fires for a node that is cut off while its tiles have other owners
    interval: 30s
    input_series:
      - {series: 'sheaf_owned_tiles{job="sheaf", instance="n0"}', values: 4x3 0x12}
      - {series: 'sheaf_ownerless_tiles{job="sheaf", instance="n0"}', values: 0x3 4x12}
      - {series: 'sheaf_owned_tiles{job="sheaf", instance="n1"}', values: 0x5 4x10}
      - {series: 'sheaf_unwritable_tiles{job="sheaf", instance="n0"}', values: 0x16}
      - {series: 'sheaf_unwritable_tiles{job="sheaf", instance="n1"}', values: 0x16}
      - {series: 'sheaf_topology_tiles{job="sheaf", instance="n0"}', values: 4x16}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="SheafTilesUnavailable", alertstate="firing"}[8m])', eval_time: 8m, exp_samples: []}

  - name: a biased tile alerts across a change of owner, and one wrong reading does not
    interval: 1m
    input_series:
      - {series: 'sheaf_tile_bias{job="sheaf", instance="n0", field="position", tile="west"}', values: -2500x5 stale}
      - {series: 'sheaf_tile_bias{job="sheaf", instance="n1", field="position", tile="west"}', values: _x6 -2500x9}
      - {series: 'sheaf_disagreeing_overlaps{job="sheaf", instance="n1", field="position"}', values: 2x15}
      - {series: 'sheaf_disagreeing_overlaps{job="sheaf", instance="n1", field="occupancy"}', values: 1x7 0x7}
      - {series: 'sheaf_controller{job="sheaf", instance="n0"}', values: 1x15}
    promql_expr_test:
      - expr: count by (alertname, field, tile) (ALERTS{alertstate="firing", field!=""})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SheafTileBiased", field="position", tile="west"}', value: 1}
          - {labels: '{alertname="SheafReadingsDisagree", field="position"}', value: 1}
