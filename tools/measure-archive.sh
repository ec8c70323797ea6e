#!/usr/bin/env bash
# Archives the city's load on two cores of this machine, and then replays it. It needs about 14 idle cores and DuckDB's command line.
#
#   tools/measure-archive.sh SHEAF OUTPUT_DIRECTORY [BENCH_FLAG...]
set -euo pipefail
sheaf=$1 output_directory=$2
shift 2
mkdir "$output_directory"
archive=$output_directory/archive

taskset -c "2-$(($(nproc) - 1))" "$sheaf" bench --tiles 2000 --overlaps 40000 --nodes 12 --machines 4 --rate 60000 --duration 60s \
  --watch none --data-dir "$output_directory" "$@" >"$output_directory/bench.log" 2>&1 &
bench_pid=$!
until grep -qs '^started' "$output_directory/bench.log"; do
  kill -0 $bench_pid
  sleep 0.2
done
cluster=$(echo "$output_directory"/sheaf-bench-*)
taskset -c 0,1 "$sheaf" archive "$archive" --topology "$cluster/topology.json" --credentials "$cluster/credentials" &
archiver_pid=$!
replay_times=() previous_ticks=0
while sleep 5 && kill -0 $bench_pid 2>/dev/null; do
  read -r ticks resident_pages < <(awk '{print $14 + $15, $24}' /proc/$archiver_pid/stat)
  echo "$(date +%T) archiver: $(((ticks - previous_ticks) * 20 / $(getconf CLK_TCK)))% of a core, $((resident_pages / 256)) MiB"
  previous_ticks=$ticks
  replay_times+=("$(date +%s%3N)")
done
kill $archiver_pid
wait $archiver_pid
wait $bench_pid || true
grep '^acknowledge\|^server CPU' "$output_directory/bench.log"
du -sh "$archive"

duckdb -c "SELECT time_bucket(INTERVAL 5 SECOND, time) AS time, count(*) / 5 AS writes_per_second,
  quantile_cont(epoch(archived_at) - epoch(time), 0.99) AS p99_lag_seconds FROM '$archive/changes/*.parquet' GROUP BY 1 ORDER BY 1"
busiest_overlap=$(duckdb -noheader -list -c "SELECT mode(overlap) FROM '$archive/borders/*.parquet'")
TIMEFORMAT='  %R s'
for at in "${replay_times[@]}"; do
  time "$sheaf" replay "$archive" "$busiest_overlap" --at "$at" | sed -n 1p
done
