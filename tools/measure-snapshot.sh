#!/bin/bash
# Times the snapshot commands on a packed city, and compares the load's latency without a save (seconds 0 to 15) and during
# consecutive saves (15 to 30). It needs GNU time. Usage: tools/measure-snapshot.sh SHEAF [TILES]
set -euo pipefail
sheaf=$(realpath "$1") tile_count=${2:-2000}
directory=$(mktemp -d)
pids=()
stop_cluster() { kill "${pids[@]}" && wait "${pids[@]}"; }
trap 'stop_cluster; rm -r "$directory"' EXIT
cd "$directory"
export SHEAF_CREDENTIALS=$directory/credentials

start_cluster() { # FILE DATA_DIRECTORY
  pids=()
  for machine in m0 m1 m2 m3; do
    XDG_STATE_HOME=$directory/$2-hosts "$sheaf" machine --topology "$1" --name "$machine" --data-dir "$2/$machine" --bootstrap 2>"$2-$machine.log" &
    pids+=($!)
  done
  "$sheaf" status --topology "$1" --wait >/dev/null 2>&1
}
time_command() { # LABEL ARGUMENT...
  command time --output usage --format "$1: %e s, %U CPU-s, %M kB" "$sheaf" snapshot "${@:2}" >command.log 2>&1 || { cat command.log && false; }
  cat usage
}

"$sheaf" topology generate --tiles "$tile_count" --nodes 12 --machines 4 --base-port 13000 >city.json
"$sheaf" credentials create --topology city.json --output-dir "$SHEAF_CREDENTIALS" >/dev/null
start_cluster city.json saved
start=$((EPOCHSECONDS + 5 + tile_count / 100))
"$sheaf" bench --topology city.json --start-at "$start" --warmup 3s --duration 30s --interval 0-15 --interval 15-30 >report 2>progress &
bench_pid=$!
sleep $((start + 18 - EPOCHSECONDS))
while ((EPOCHSECONDS < start + 33)); do time_command "save under load" save city.snapshot --topology city.json; done
wait "$bench_pid"
time_command "save" save city.snapshot --topology city.json
time_command "inspect" inspect city.snapshot
stop_cluster
time_command "convert" convert --topology city.json --output converted.snapshot saved/m*
rm -r saved
start_cluster city.json restored
time_command "restore" restore city.snapshot --topology city.json --keep-earlier
"$sheaf" snapshot inspect city.snapshot
cat report
