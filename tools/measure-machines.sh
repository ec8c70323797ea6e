#!/bin/bash
# Runs the regional or the national layout on separate machines: three sites, one node with 80 tiles on each node machine, and
# one shard of 'sheaf bench' on each generator machine. The machines share only the directory LAYOUT and a start time.
# internal/testing/bench/README.md has the procedure.
#
# On any computer:
#   measure-machines.sh create LAYOUT SHEAF NODE_HOST,... GENERATOR_COUNT
#   measure-machines.sh report LAYOUT SCENARIO START DIRECTORY...      merges copies of the machines' output directories
# On all machines at once, where MACHINE is: LAYOUT INDEX ROLE SITE DATA_DIRECTORY OUTPUT_DIRECTORY
#   measure-machines.sh start MACHINE [NODE_FLAG...]      deletes the previous cluster, and creates one
#   measure-machines.sh preload MACHINE [BENCH_FLAG...]   writes every key, and prints how long a generator prepares
#   measure-machines.sh run MACHINE SCENARIO START [BENCH_FLAG...]
#   measure-machines.sh status MACHINE                    waits until the cluster is settled
#   measure-machines.sh restart MACHINE [NODE_FLAG...]    restarts every node with its data, as after replacing LAYOUT/sheaf
#   measure-machines.sh stop MACHINE
#
# ROLE is node or generator. The nodes have the first indexes, in the order of the hosts. Each role is divided equally among
# the sites s0, s1 and s2, in that order. START is the Unix time at which the warm-up begins.
# SCENARIO is healthy, soak, rush-hour, kill, freeze, apply, surge or reconnect.
# Settings: SEED=1, LOAD_PERCENT=100, WARMUP_SECONDS=10, SITE_ROUND_TRIPS=7ms,15ms,20ms (which you must impose);
# for create TILE_COUNT; and for report TIMELINE=1 and MACHINE_ROW_COUNT=8.
set -euo pipefail
export LC_ALL=C
readonly site_count=3 warmup_seconds=${WARMUP_SECONDS:-10}
# The log excerpt of each node and run is bounded, because a run has hundreds of them.
readonly max_log_excerpt_bytes=150000

fail() {
  echo "measure-machines.sh: $*" >&2
  exit 2
}

sleep_until() { # UNIX_SECONDS
  local microseconds=$(($1 * 1000000 - ${EPOCHREALTIME/./}))
  if ((microseconds > 0)); then sleep "${microseconds}e-6"; fi
}

create_layout() { # SHEAF NODE_HOST,... GENERATOR_COUNT
  (($# == 3)) || fail "create has $# arguments after LAYOUT, expected SHEAF, NODE_HOST,... and GENERATOR_COUNT"
  local hosts
  IFS=, read -ra hosts <<<"$2"
  node_count=${#hosts[@]} generator_count=$3
  [[ $generator_count =~ ^[1-9][0-9]*$ ]] && ((node_count % site_count == 0 && generator_count % site_count == 0)) ||
    fail "there are $node_count hosts and $generator_count generators, expected positive multiples of $site_count"
  [[ ! -e $layout ]] || fail "$layout exists, expected a new directory"
  tile_count=${TILE_COUNT:-$((80 * node_count))}
  mkdir -p "$layout"
  cp "$1" "$layout/sheaf"
  cp "$0" "$layout/"
  "$sheaf" topology generate --tiles "$tile_count" --sites $site_count --hosts "$2" --seed "${SEED:-1}" >"$layout/topology.json"
  "$sheaf" credentials create --topology "$layout/topology.json" --output-dir "$layout/credentials" >/dev/null
  gzip "$layout/topology.json"
  echo "$node_count $generator_count $tile_count" >"$layout/counts"
  echo "$layout has $tile_count tiles, nodes at the indexes 0 to $((node_count - 1)), and then $generator_count generators"
}

# define_scenario sets duration, the report's intervals, the flags of 'sheaf bench', and what else happens in the measured seconds.
define_scenario() { # SCENARIO START
  [[ ${2:-} =~ ^[1-9][0-9]*$ ]] || fail "START is \"${2:-}\", expected Unix seconds"
  start_at=$2 run_name=$1-$2 origin=$(($2 + warmup_seconds))
  duration=30 intervals=(0-10 10-20 20-30) scenario_flags=() fault_kind="" applies_changes=false
  case $1 in
  healthy) ;;
  soak) duration=240 intervals=(0-60 60-120 120-180 180-240) ;;
  rush-hour) scenario_flags=(--rush-hour) ;;
  kill | freeze)
    fault_kind=$1 fault_site=s0 fault_start=10 fault_end=30 duration=80 intervals=(0-9 10-12 12-30 30-55 55-80)
    scenario_flags=(--fault "$fault_kind:$fault_site@${fault_start}s-${fault_end}s")
    ;;
  apply) applies_changes=true strip_added_at=10 tile_added_at=25 duration=40 intervals=(0-10 10-25 25-40) ;;
  surge) duration=35 intervals=(0-10 10-20 20-25 25-35) scenario_flags=(--surge 2@10s-20s) ;;
  reconnect) intervals=(0-9 10-12 12-14 14-30) scenario_flags=(--fault disconnect:clients@10s-12s) ;;
  *) fail "the scenario is \"$1\", expected one that $0 lists" ;;
  esac
}

define_machine() { # INDEX ROLE SITE DATA_DIRECTORY OUTPUT_DIRECTORY
  [[ $1 =~ ^(0|[1-9][0-9]*)$ ]] && (($1 < node_count + generator_count)) ||
    fail "INDEX is \"$1\", expected 0 to $((node_count + generator_count - 1))"
  index=$1 site=$3 data_directory=$4/measure-machines output_directory=$5 shard_index=$(($1 - node_count))
  local expected_site=s$((index * site_count / node_count))
  role=node machine_name=m$index
  if ((shard_index >= 0)); then
    role=generator machine_name=g$shard_index expected_site=s$((shard_index * site_count / generator_count))
  fi
  [[ $2 == "$role" && $site == "$expected_site" ]] || fail "machine $index is a $2 in $site, expected a $role in $expected_site"
  topology=$data_directory/topology.json
  # A node records its cluster's identity under XDG_STATE_HOME, and the next cluster has another.
  export SHEAF_CREDENTIALS=$layout/credentials XDG_STATE_HOME=$data_directory/state
}

# get_process_id fails unless the process runs. It compares the command line, because an ID may have been reused.
get_process_id() { # node|floor
  local process_id
  process_id=$(cat "$data_directory/$1.pid" 2>/dev/null) && grep -qsF -- "$topology" "/proc/$process_id/cmdline" && echo "$process_id"
}

start_process() { # node|floor ARGUMENT...
  setsid "$sheaf" "${@:2}" --topology "$topology" </dev/null >>"$data_directory/$1.log" 2>&1 &
  echo $! >"$data_directory/$1.pid"
  disown
}

kill_process() { # node|floor
  local process_id
  process_id=$(get_process_id "$1") || return 0
  kill -KILL "$process_id"
  # Its other threads may hold the ports and the directory's lock for longer than the first.
  while [[ $(ls "/proc/$process_id/task" 2>/dev/null | wc -l) -gt 1 ]]; do sleep 0.05; done
}

stop_processes() {
  kill_process node
  kill_process floor
}

start_node() {
  local node_flags
  mapfile -t node_flags <"$data_directory/node-flags"
  start_process node node --name "n$index" --data-dir "$data_directory/node" --bootstrap "${node_flags[@]}"
}

check_processes() {
  for process in node floor; do
    get_process_id $process >/dev/null || fail "$process has exited: $(tail -n 1 "$data_directory/$process.log")"
  done
}

# wait_for_cluster acts on the first generator only.
wait_for_cluster() {
  ((shard_index == 0)) || return 0
  local status=0
  "$sheaf" status --topology "$topology" --wait --timeout 8m >"$output_directory/status.txt" 2>&1 || status=$?
  echo "status $status after $SECONDS s"
  grep -v '^waiting:' "$output_directory/status.txt" | cut -c 1-200 | sed -n 1,12p
  return $status
}

restart_machine() { # NODE_FLAG...
  if [[ $role == generator ]]; then
    sleep 5 # The previous processes would answer.
    wait_for_cluster
    return
  fi
  stop_processes
  for flag in "$@"; do echo "$flag"; done >"$data_directory/node-flags"
  start_node
  start_process floor bench floor --name "$machine_name" --data-dir "$data_directory"
  sleep 3
  check_processes
}

start_machine() { # NODE_FLAG...
  stop_processes
  rm -rf "$data_directory"
  mkdir -p "$data_directory" "$output_directory"
  gunzip <"$layout/topology.json.gz" >"$topology"
  # A later write-back of the file would delay the node's fsyncs.
  sync "$topology"
  # A node of the previous cluster must not meet one of the next.
  sleep 10
  restart_machine "$@"
}

run_shard() { # BENCH_FLAG...
  local percent=${LOAD_PERCENT:-100} heap_kilobytes
  # A collection delays the sends and the events for tens of milliseconds, so the generator collects only at a limit.
  heap_kilobytes=$(awk '$1 == "MemTotal:" { printf "%d", ($2 / 2 < 7e6 ? $2 / 2 : 7e6) }' /proc/meminfo)
  ulimit -n "$(ulimit -Hn)"
  GOGC=${GOGC:-off} GOMEMLIMIT=${GOMEMLIMIT:-${heap_kilobytes}KiB} \
    "$sheaf" bench --topology "$topology" --shard "$shard_index/$generator_count" --seed "${SEED:-1}" --settle-timeout 2m \
    --rate $((15 * tile_count * percent / 100)) --overlap-read-rate $((25 * tile_count * percent / 1000)) \
    --tile-read-rate $((125 * tile_count * percent / 100000)) --wide-rate "$((tile_count * percent / 2))e-4" \
    --write-clients $((tile_count / 20)) --watch-clients $((tile_count / 20)) \
    --floor-rate $((8 * node_count)) --site-round-trips "${SITE_ROUND_TRIPS:-7ms,15ms,20ms}" "$@"
}

preload_keys() { # BENCH_FLAG...
  [[ $role == generator ]] || return 0
  run_shard --prepare-only "$@" 2>"$output_directory/preload.txt" || fail "$(tail -n 2 "$output_directory/preload.txt")"
  local preload_seconds=$SECONDS
  run_shard --prepare-only --preload=false "$@" 2>>"$output_directory/preload.txt" || fail "$(tail -n 2 "$output_directory/preload.txt")"
  echo "preloaded in $preload_seconds s; prepares in $((SECONDS - preload_seconds)) s"
}

# read_counters prints the machine's clock ticks in processes, interrupts, disk waits, steal and idle, its TCP segments and its
# dropped UDP datagrams.
read_counters() {
  awk '$1 == "cpu" { printf "%.0f %.0f %.0f %.0f %.0f ", $2 + $3 + $4, $7 + $8, $6, $9, $5 }
    $1 == "Tcp:" && $2 ~ /^[0-9]/ { printf "%.0f ", $11 + $12 }
    $1 == "Udp:" && $2 ~ /^[0-9]/ { print $4 }' /proc/stat /proc/net/snmp
}

# read_node_counters prints the node's clock ticks in user and in kernel mode, and its peak memory in kilobytes.
read_node_counters() {
  local process_id
  process_id=$(get_process_id node) || { echo 0 0 0 && return; }
  awk 'FILENAME ~ /stat$/ { printf "%s %s ", $14, $15 } $1 == "VmHWM:" { print $2 }' "/proc/$process_id/stat" "/proc/$process_id/status"
}

# record_machine writes the machine's row of the report. It runs its arguments at the start of the measured interval.
record_machine() { # COMMAND...
  local before killed_node_counters="0 0 0"
  sleep_until $origin
  before="$(read_counters) $(read_node_counters)"
  "$@"
  sleep_until $((origin + duration))
  awk -v name="$machine_name $site" -v duration=$duration -v before="$before" -v killed="$killed_node_counters" '{
    split(before, start)
    split(killed, killed_node)
    for (i = 1; i <= 9; i++) change[i] = $i - start[i]
    percent = (change[1] + change[2] + change[3] + change[4] + change[5]) / 100
    user = change[8] + killed_node[1]
    kernel = change[9] + killed_node[2]
    printf "%s %.0f %.0f %.0f", name, user / percent, kernel / percent, (change[1] - user - kernel) / percent
    for (i = 2; i <= 5; i++) printf " %.0f", change[i] / percent
    printf " %.0f %d %.0f\n", change[6] / duration, change[7], ($10 > killed_node[3] ? $10 : killed_node[3]) * 1024 / 1e6
  }' <<<"$(read_counters) $(read_node_counters)" >"$run_directory/$machine_name.$role"
}

inject_fault() {
  [[ -n $fault_kind && $site == "$fault_site" ]] || return 0
  local process_id
  process_id=$(get_process_id node) || return 0
  sleep_until $((origin + fault_start - 1))
  if [[ $fault_kind == kill ]]; then killed_node_counters=$(read_node_counters); fi
  sleep_until $((origin + fault_start))
  if [[ $fault_kind == kill ]]; then kill -KILL "$process_id"; else kill -STOP "$process_id"; fi
  sleep_until $((origin + fault_end))
  if [[ $fault_kind == kill ]]; then start_node; else kill -CONT "$process_id"; fi
}

run_node() {
  check_processes
  local log_bytes
  log_bytes=$(stat -c %s "$data_directory/node.log")
  echo 5 >"/proc/$(get_process_id node)/clear_refs" # It resets the peak.
  record_machine inject_fault
  sleep 5 # The last writes are still being timed.
  dd if="$data_directory/node.log" iflag=skip_bytes,count_bytes skip="$log_bytes" count=$max_log_excerpt_bytes status=none |
    gzip >"$run_directory/$machine_name.log.gz"
  check_processes
}

# write_changed_topologies writes the next two generations: one adds a strip, and one a tile and its overlap.
write_changed_topologies() {
  local applied=$data_directory/applied.json generation
  [[ -e $applied ]] || cp "$topology" "$applied"
  generation=$(sed -n '/^  "generation": /{s/[^0-9]//gp;q}' "$applied")
  sed -e "s/^  \"generation\": .*/  \"generation\": $((generation + 1)),/" \
    -e "/^    {\"name\":\"t0\",/s/\"private_strips\":\[/&\"added-$generation\",/" "$applied" >"$data_directory/strip.json"
  sed -e "s/^  \"generation\": .*/  \"generation\": $((generation + 2)),/" \
    -e "/^  \"tiles\": \[\$/a {\"name\":\"added-$generation\",\"node\":\"n0\"}," \
    -e "/^  \"overlaps\": \[\$/a {\"name\":\"spur-$generation\",\"tiles\":[\"t0\",\"added-$generation\"],\"strips\":[{\"name\":\"spur-$generation\"}]}," \
    "$data_directory/strip.json" >"$data_directory/tile.json"
}

apply_change() { # strip|tile MEASURED_SECOND
  sleep_until $((origin + $2))
  local began=${EPOCHREALTIME/./} status=0
  nice "$sheaf" topology apply "$data_directory/$1.json" --topology "$topology" --timeout 1m >"$data_directory/apply.txt" 2>&1 || status=$?
  echo "the apply that adds a $1 began at $(((began / 1000 - origin * 1000))) ms, took $(((${EPOCHREALTIME/./} - began) / 1000)) ms," \
    "and exited with status $status: $(tail -n 1 "$data_directory/apply.txt")" >>"$run_directory/$machine_name.events"
  if ((status == 0)); then ln -f "$data_directory/$1.json" "$data_directory/applied.json"; fi
  rm "$data_directory/$1.json"
}

apply_changes() {
  if $applies_changes && ((shard_index == 0)); then
    apply_change strip $strip_added_at
    apply_change tile $tile_added_at
  fi
}

run_generator() { # BENCH_FLAG...
  if $applies_changes && ((shard_index == 0)); then write_changed_topologies; fi
  record_machine apply_changes &
  local result=$run_directory/$machine_name.json progress=$run_directory/$machine_name.txt status=0
  run_shard --preload=false --start-at "$start_at" --warmup ${warmup_seconds}s --duration ${duration}s --interval 0-1 \
    "${scenario_flags[@]}" "$@" --output "$result" >"$progress" 2>&1 || status=$?
  wait
  if [[ -e $result ]]; then gzip -f "$result"; fi
  ((status == 0)) || fail "$(tail -n 1 "$progress")"
  awk '$1 == "write-to-agreed" { print "p99 " $6 " ms" } $1 == "LATE:" { print "LATE" }' "$progress"
}

run_scenario() { # SCENARIO START BENCH_FLAG...
  define_scenario "${1:-}" "${2:-}"
  ((start_at > EPOCHSECONDS)) || fail "START was $((EPOCHSECONDS - start_at)) s ago"
  ((start_at < EPOCHSECONDS + 3600)) || fail "START is $((start_at - EPOCHSECONDS)) s from now, expected less than an hour"
  run_directory=$output_directory/$run_name
  mkdir -p "$run_directory"
  if [[ $role == node ]]; then run_node; else run_generator "${@:3}"; fi
}

# print_machines summarizes the rows of record_machine, and lists the busiest machines.
print_machines() { # ROLE EXPECTED_COUNT DIRECTORY...
  local rows row_count column
  rows=$(find "${@:3}" -path "*/$run_name/*.$1" -exec cat {} + | sort -u)
  row_count=$(grep -c . <<<"$rows" || true)
  printf '\n%s of %s %s machines reported\n' "$row_count" "$2" "$1"
  [[ -n $rows ]] || return 0
  {
    echo "machine site user% kernel% others% irq% disk% steal% idle% TCP/s UDP-drops peak-MB"
    for statistic in "lowest 1" "median $(((row_count + 1) / 2))" "90% $(((9 * row_count + 9) / 10))" "highest $row_count"; do
      printf '%s -' "${statistic% *}"
      for column in {3..12}; do printf ' %s' "$(cut -d' ' -f"$column" <<<"$rows" | sort -n | sed -n "${statistic#* }p")"; done
      echo
    done
    awk '{ print $7 + $9, $0 }' <<<"$rows" | sort -n | cut -d' ' -f2- | sed -n "1,${MACHINE_ROW_COUNT:-8}p"
  } | awk '{ for (i = 1; i < NF; i++) printf "%-10s", $i; print $NF }'
}

print_report() { # SCENARIO START DIRECTORY...
  (($# >= 3)) || fail "report has $# arguments after LAYOUT, expected SCENARIO, START and directories"
  define_scenario "$1" "$2"
  local path status=0 flags=(--tail)
  temporary_directory=$(mktemp -d)
  trap 'rm -rf "$temporary_directory"' EXIT
  while read -r path; do
    gunzip <"$path" >"$temporary_directory/$(basename "$path" .gz)"
  done < <(find "${@:3}" -path "*/$run_name/*.json.gz")
  compgen -G "$temporary_directory/*" >/dev/null || fail "no generator's result of $run_name is under ${*:3}"
  for interval in "${intervals[@]}"; do flags+=(--interval "$interval"); done
  if [[ -n ${TIMELINE:-} ]]; then flags+=(--timeline); fi
  "$sheaf" bench merge "${flags[@]}" "$temporary_directory"/*.json || status=$?
  find "${@:3}" -path "*/$run_name/*.events" -exec cat {} + | sort -u
  print_machines node "$node_count" "${@:3}"
  print_machines generator "$generator_count" "${@:3}"
  return $status
}

(($# >= 2)) || fail "expected a step and LAYOUT; the comment at the top of $0 lists the steps"
step=$1 layout=$(realpath -m "$2")
sheaf=$layout/sheaf
shift 2
if [[ $step == create ]]; then
  create_layout "$@"
  exit
fi
read -r node_count generator_count tile_count <"$layout/counts"
if [[ $step == report ]]; then
  print_report "$@"
  exit
fi
(($# >= 5)) || fail "$step has $# arguments after LAYOUT, expected INDEX, ROLE, SITE, DATA_DIRECTORY and OUTPUT_DIRECTORY"
define_machine "${@:1:5}"
shift 5
case $step in
start) start_machine "$@" ;;
preload) preload_keys "$@" ;;
run) run_scenario "$@" ;;
status) wait_for_cluster ;;
restart) restart_machine "$@" ;;
stop) stop_processes ;;
*) fail "the step is \"$step\", expected one that $0 lists" ;;
esac
