#!/bin/sh
# Creates or updates the ConfigMap and the Secret of sheaf.yaml. The Secret gets no token and not the authority's key.
#
# Usage: publish.sh TOPOLOGY_FILE CREDENTIALS_DIRECTORY
set -eu

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
mkdir "$directory/secret"
for name in ca.crt cluster.key read.sha256 write.sha256 admin.sha256; do
  cp "$2/$name" "$directory/secret/"
done
nodes=$(jq -r '.nodes[].name' "$1")
for node in $nodes; do
  for name in tls.key tls.crt peer.key peer.crt; do
    cp "$2/nodes/$node/$name" "$directory/secret/$node.$name"
  done
done
# A ConfigMap holds 1 MiB. A server-side apply stores no second copy in an annotation.
gzip -9nc "$1" >"$directory/topology.json.gz"
kubectl create secret generic sheaf --from-file "$directory/secret" --dry-run=client --output yaml | kubectl apply --server-side --filename -
kubectl create configmap sheaf --from-file "$directory/topology.json.gz" --dry-run=client --output yaml | kubectl apply --server-side --filename -
