#!/bin/sh
# Creates or updates the ConfigMap and the Secret of sheaf.yaml, and copies each node's keys to the volume of its pod.
# Every host holds the Secret, so it gets no node's key, no token and not the authority's key.
#
# Usage: publish.sh TOPOLOGY_FILE CREDENTIALS_DIRECTORY
set -eu

# A kubelet looks for a missing Secret about every 2 minutes.
timeout_seconds=300

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
mkdir "$directory/secret"
for name in ca.crt cluster.key read.sha256 write.sha256 admin.sha256; do
  cp "$2/$name" "$directory/secret/"
done
pending_pods=$(jq -r '.nodes[].name' "$1")
for pod in $pending_pods; do
  tar -chf "$directory/$pod.tar" -C "$2/nodes/$pod" tls.key tls.crt peer.key peer.crt
done
# A ConfigMap holds 1 MiB. A server-side apply stores no second copy in an annotation.
gzip -9nc "$1" >"$directory/topology.json.gz"
kubectl create secret generic sheaf-shared --from-file "$directory/secret" --dry-run=client --output yaml | kubectl apply --server-side --filename -
kubectl create configmap sheaf --from-file "$directory/topology.json.gz" --dry-run=client --output yaml | kubectl apply --server-side --filename -

# The sidecar runs even while its node cannot start. An interrupted copy replaces no file.
copy_keys() {
  kubectl exec --stdin "$1" --container credentials -- sh -ec '
    mkdir -p "$KEY_DIRECTORY/next"
    cd "$KEY_DIRECTORY/next"
    rm -f ./*
    tar -xmf -
    sync tls.key tls.crt peer.key peer.crt
    mv -f tls.key tls.crt peer.key peer.crt ..
    sync ..' <"$directory/$1.tar" 2>"$directory/$1.error"
}

# The pods start once the objects above exist, and in a rollout one after the other.
deadline=$(($(date +%s) + timeout_seconds))
while true; do
  failed_pods=
  for pod in $pending_pods; do
    if copy_keys "$pod"; then
      echo "pod/$pod has its keys"
      deadline=$(($(date +%s) + timeout_seconds))
    else
      failed_pods="$failed_pods $pod"
    fi
  done
  pending_pods=$failed_pods
  [ -n "$pending_pods" ] || exit 0
  [ "$(date +%s)" -lt "$deadline" ] || break
  sleep 1
done
for pod in $pending_pods; do
  echo "pod/$pod has not got its keys; run publish.sh again once it runs: $(cat "$directory/$pod.error")" >&2
done
exit 1
