#!/bin/bash
# Grows a packed city from 3 machines to 6 under load, and prints each machine's CPU use for every 10 s.
# A machine is a group of cores of this host. Usage: tools/measure-growth.sh SHEAF [TILES [CORES_PER_MACHINE]]
set -euo pipefail
sheaf=$1 tile_count=${2:-2000} core_count=${3:-4}
directory=$(mktemp -d)
pids=()
trap 'kill "${pids[@]}"; wait; rm -r "$directory"' EXIT
export SHEAF_CREDENTIALS=$directory/credentials XDG_STATE_HOME=$directory/hosts

"$sheaf" topology generate --tiles "$tile_count" --nodes 12 --machines 3 --base-port 13000 >"$directory/3.json"
jq '.generation = 2 | .nodes += [range(12; 24) | {name: "n\(.)", machine: "m\(. / 4 | floor)",
  peer_address: "127.0.0.1:\(13000 + 2 * .)", client_address: "127.0.0.1:\(13001 + 2 * .)"}]' "$directory/3.json" >"$directory/6.json"
"$sheaf" credentials create --topology "$directory/6.json" --output-dir "$SHEAF_CREDENTIALS" >/dev/null

start_machine() { # INDEX FILE [FLAG...]
  for node in $(seq $((4 * $1)) $((4 * $1 + 3))); do
    taskset -c "$(($1 * core_count))-$((($1 + 1) * core_count - 1))" "$sheaf" node --topology "$directory/$2" --name "n$node" \
      --data-dir "$directory/n$node" "${@:3}" 2>"$directory/n$node.log" &
    pids+=($!)
  done
}
read_cpu_ticks() { for pid in "${pids[@]}"; do awk '{printf "%d ", $14 + $15}' "/proc/$pid/stat"; done; }
sleep_until() { sleep "$(awk "BEGIN {delay = $start + $1 - $EPOCHREALTIME; print (delay > 0 ? delay : 0)}")"; }

for machine in 0 1 2; do start_machine "$machine" 3.json --bootstrap; done
"$sheaf" status --topology "$directory/3.json" --wait >/dev/null 2>&1
start=$((EPOCHSECONDS + 5 + tile_count / 100))
taskset -c "$((6 * core_count))-$(($(nproc) - 1))" "$sheaf" bench --topology "$directory/3.json" --start-at "$start" --warmup 0s --duration 150s \
  --interval 10-20 --interval 20-50 --interval 50-130 --interval 130-150 >"$directory/report" 2>"$directory/progress" &
bench_pid=$!

sleep_until 20
"$sheaf" topology apply "$directory/6.json" --topology "$directory/3.json" >/dev/null &
for machine in 3 4 5; do start_machine "$machine" 6.json; done
before=$(read_cpu_ticks)
for second in $(seq 10 10 130); do
  sleep_until $((20 + second))
  after=$(read_cpu_ticks)
  awk -v second="$second" -v hertz="$(getconf CLK_TCK)" '{
    for (i = 0; i < 24; i++) { cores = ($(i + 25) - $(i + 1)) / hertz / 10; machines[int(i / 4)] += cores; mean += cores / 6 }
    printf "%d s:", second
    for (m = 0; m < 6; m++) { printf " %.2f", machines[m]; error = machines[m] / mean - 1; if (error * error > worst * worst) worst = error }
    printf " %+.0f%%\n", 100 * worst }' <<<"$before $after"
  before=$after
done
wait "$bench_pid" || { cat "$directory/progress"; exit 1; }
grep -E '^(second|[0-9]+-[0-9]+ |acknowledged|failovers|checked|[0-9]+ calls)' "$directory/report" | tr -s ' '
