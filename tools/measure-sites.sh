#!/bin/bash
# Runs the regional layout on this host: three sites, one core and 80 tiles for each node, at peak load. Each scenario has a
# cluster of its own, and its report has rows for the time before its fault, the first 2 s, the rest, and the time after it.
#
# Usage: [REGIONAL_NODES=24] [SEED=1] [SURGE_FACTOR=2] tools/measure-sites.sh SHEAF [SCENARIO...] [-- BENCH_FLAG...]
# It needs a third more cores than nodes. Without a scenario, it runs all.
set -euo pipefail
sheaf=$1 node_count=${REGIONAL_NODES:-24}
shift
scenarios=()
while (($# > 0)) && [[ $1 != -- ]]; do
  scenarios+=("$1")
  shift
done
bench_flags=("${@:2}")
if ((${#scenarios[@]} == 0)); then
  scenarios=(healthy rush-hour kill freeze cut wipe link-cut link-one-way link-flap drain upgrade second-failure surge reconnect)
fi

tile_count=$((80 * node_count))
run_bench() { # SECONDS FLAG...
  "$sheaf" bench --tiles "$tile_count" --nodes "$node_count" --machines "$node_count" --sites 3 --site-round-trips 7ms,15ms,20ms \
    --pin-nodes --rate $((15 * tile_count)) --overlap-read-rate $((5 * tile_count / 2)) --tile-read-rate $((tile_count / 8)) \
    --floor-rate 200 --seed "${SEED:-1}" --warmup 3s --duration "$1s" "${@:2}" "${bench_flags[@]}"
}
run_fault() { # KIND:TARGET SECONDS_OF_FAULT SECONDS_AFTER FLAG...
  local end=$((3 + $2))
  run_bench $((end + $3)) --fault "$1@3s-${end}s" --interval 0-2 --interval 3-5 --interval "5-$end" --interval "$end-$((end + $3))" "${@:4}"
}

for scenario in "${scenarios[@]}"; do
  echo "== $scenario"
  case $scenario in
  healthy) run_bench 15 ;;
  rush-hour) run_bench 30 --rush-hour ;;
  kill | freeze | cut | drain) run_fault "$scenario:s0" 8 14 ;;
  wipe) run_fault wipe:s0 8 60 ;;
  link-cut | link-one-way | link-flap) run_fault "$scenario:s0,s1" 8 8 ;;
  upgrade) run_fault stop:s0 4 14 ;;
  # The machine fails after the default repair delay.
  second-failure) run_fault kill:s0 80 10 --fault "kill:m$((node_count - 1))@73s-78s" --interval 73-78 ;;
  surge) run_bench 22 --surge "${SURGE_FACTOR:-2}@3s-13s" --interval 0-3 --interval 3-13 --interval 13-18 --interval 18-22 ;;
  # The watch gap, less the second of the fault, is the time until all overlaps are agreed again.
  reconnect) run_bench 10 --watch-clients "$tile_count" --fault disconnect:clients@3s-4s --interval 0-2 --interval 4-6 --interval 6-10 ;;
  *)
    echo "the scenario is \"$scenario\", expected one that $0 lists" >&2
    exit 2
    ;;
  esac
done
