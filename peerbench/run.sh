#!/bin/bash
# Builds Sheafstore and its peers, runs each configuration alone in a new network namespace, and prints
# the comparison last. It needs root.
set -euo pipefail

etcd_version=v3.7.5
nats_version=v2.15.3
default_configurations=(sheafstore valkey-batch64 sheafstore-batch64 valkey valkey-io4 etcd etcd-txn64 nats)
failover_configurations=(sheafstore-failover sheafstore-failover-tuned etcd-failover etcd-failover-tuned nats-failover)
slow_disk_configurations=(sheafstore-slow-disk etcd-slow-disk)

print_usage() {
  cat >&2 <<USAGE
Usage: run.sh [-d DURATION] [-r RUNS] [-w WORK_DIRECTORY] [-s] [CONFIGURATION...]
  -d  measurement window of each run (default 4s)
  -r  runs of each scenario (default 3)
  -w  keeps servers, data and results; must be on the disk under test (default \$TMPDIR/peerbench)
  -s  set up only
Configurations: ${default_configurations[*]} (the default),
for the loss of a leader ${failover_configurations[*]}, or all five as failover,
and for a leader's slow disk ${slow_disk_configurations[*]}, or both as slow-disk.
\$NODE_FLAGS is added to each 'sheaf node'.
USAGE
  exit 2
}

duration=4s run_count=3 work_directory=${TMPDIR:-/tmp}/peerbench is_setup_only=false
while getopts d:r:w:s option; do
  case $option in
    d) duration=$OPTARG ;;
    r) run_count=$OPTARG ;;
    w) work_directory=$OPTARG ;;
    s) is_setup_only=true ;;
    *) print_usage ;;
  esac
done
shift $((OPTIND - 1))
configurations=("$@")
((${#configurations[@]})) || configurations=("${default_configurations[@]}")
[[ ${configurations[*]} != failover ]] || configurations=("${failover_configurations[@]}")
[[ ${configurations[*]} != slow-disk ]] || configurations=("${slow_disk_configurations[@]}")
for name in "${configurations[@]}"; do
  [[ " ${default_configurations[*]} ${failover_configurations[*]} ${slow_disk_configurations[*]} " == *" $name "* ]] || print_usage
done
mkdir -p "$work_directory"/{bin,data,results}
work_directory=$(realpath "$work_directory")
binary_directory=$work_directory/bin
cd "$(dirname "$0")"

is_selected() { [[ " ${configurations[*]}" == *" $1"* ]]; }

install_packages() {
  local packages=()
  command -v ip >/dev/null || packages+=(iproute2)
  command -v nft >/dev/null || packages+=(nftables)
  if is_selected valkey && [[ ! -x $binary_directory/valkey-server ]]; then
    if command -v valkey-server >/dev/null; then
      ln -sf "$(command -v valkey-server)" "$binary_directory/"
    elif command -v micromamba >/dev/null; then
      micromamba create -q -y -p "$work_directory/env" -c conda-forge valkey-server
      ln -sf "$work_directory/env/bin/valkey-server" "$binary_directory/"
    else
      echo "valkey-server is not on PATH, and there is no micromamba to install it" >&2
      return 1
    fi
  fi
  ((${#packages[@]} == 0)) || { apt-get update -qq && apt-get install -qq -y "${packages[@]}"; }
}

# go install rejects etcd's module because of its replace directives, so it is built as a dependency.
build_etcd() (
  cd "$(mktemp -d -p "$work_directory")"
  go mod init etcdbuild
  go get "go.etcd.io/etcd/server/v3@$etcd_version"
  go build -mod=mod -o "$binary_directory/etcd" go.etcd.io/etcd/server/v3
)

# Each step runs in the background, and its output is shown only if one fails.
setup_process_ids=()
start_setup_step() {
  "$@" >>"$work_directory/setup.log" 2>&1 &
  setup_process_ids+=($!)
}
: >"$work_directory/setup.log"
start_setup_step install_packages
start_setup_step go build -mod=mod -o "$binary_directory/peerbench" .
start_setup_step go build -C .. -o "$binary_directory/sheaf" ./cmd/sheaf
! is_selected etcd || [[ -x $binary_directory/etcd ]] || start_setup_step build_etcd
! is_selected nats || [[ -x $binary_directory/nats-server ]] ||
  start_setup_step env GOBIN="$binary_directory" go install "github.com/nats-io/nats-server/v2@$nats_version"
for process_id in "${setup_process_ids[@]}"; do
  wait "$process_id" || { grep -v '^go: downloading' "$work_directory/setup.log" >&2; exit 1; }
done
! $is_setup_only || exit 0

namespace=peerbench-$$
ip netns add "$namespace"
trap 'ip netns delete "$namespace"' EXIT
ip -n "$namespace" link set lo up

go_environment=(-server-env "GOMAXPROCS=8 GOGC=400")
sheafstore=(-peer sheafstore -server "$binary_directory/sheaf" "${go_environment[@]}")
etcd=(-peer etcd -server "$binary_directory/etcd" "${go_environment[@]}")
nats=(-peer nats -server "$binary_directory/nats-server" "${go_environment[@]}")
valkey=(-peer valkey -server "$binary_directory/valkey-server" -getack-interval 1ms)
# The workers hold every write of the 5 s for which a request may wait. Each run starts an empty cluster.
leader_loss=(-preload 0 -workers 10240 -scenarios 2000:kill-leader,2000:freeze-leader)
slow_disk=(-preload 0 -workers 10240 -scenarios 2000:slow-leader -duration 10s)

exit_status=0 result_paths=()
for name in "${configurations[@]}"; do
  case $name in
    sheafstore) flags=("${sheafstore[@]}" -node-flags "${NODE_FLAGS:-}" -workers 4096 -scenarios 5000:loss,60000,saturation) ;;
    sheafstore-batch64) flags=("${sheafstore[@]}" -node-flags "${NODE_FLAGS:-}" -workers 128 -batch 64 -scenarios 60000@32,60000,saturation) ;;
    valkey) flags=("${valkey[@]}" -workers 512 -scenarios 5000:loss,saturation) ;;
    valkey-io4) flags=("${valkey[@]}" -workers 512 -io-threads 4 -scenarios saturation) ;;
    valkey-batch64) flags=("${valkey[@]}" -workers 128 -batch 64 -scenarios 60000@8,60000@32,saturation) ;;
    etcd) flags=("${etcd[@]}" -workers 1024 -scenarios 5000:loss,saturation) ;;
    etcd-txn64) flags=("${etcd[@]}" -workers 32 -batch 64 -scenarios 60000,saturation) ;;
    nats) flags=("${nats[@]}" -workers 512 -scenarios 5000:loss@64,saturation) ;;
    sheafstore-failover) flags=("${sheafstore[@]}" "${leader_loss[@]}" -node-flags "${NODE_FLAGS:-}") ;;
    sheafstore-failover-tuned) flags=("${sheafstore[@]}" "${leader_loss[@]}" -node-flags "--failure-timeout 20ms ${NODE_FLAGS:-}") ;;
    etcd-failover) flags=("${etcd[@]}" "${leader_loss[@]}") ;;
    etcd-failover-tuned) flags=("${etcd[@]}" "${leader_loss[@]}" -node-flags "--election-timeout=100 --heartbeat-interval=10") ;;
    nats-failover) flags=("${nats[@]}" "${leader_loss[@]}" -duration 12s) ;; # An election takes up to 9 s.
    sheafstore-slow-disk) flags=("${sheafstore[@]}" "${slow_disk[@]}" -node-flags "${NODE_FLAGS:-}") ;;
    etcd-slow-disk) flags=("${etcd[@]}" "${slow_disk[@]}") ;;
  esac
  echo "${SECONDS}s: $name" >&2
  result_path=$work_directory/results/$name.jsonl
  if ! GOMAXPROCS=8 GOGC=400 ip netns exec "$namespace" "$binary_directory/peerbench" -data "$work_directory/data" \
    -netns "$namespace" -duration "$duration" -runs "$run_count" "${flags[@]}" >"$result_path"; then
    echo "configuration $name failed" >&2
    exit_status=1
  fi
  result_paths+=("$result_path")
done
"$binary_directory/peerbench" -summarize "${result_paths[@]}"
exit $exit_status
