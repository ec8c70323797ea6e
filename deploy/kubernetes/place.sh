#!/bin/sh
# Prints a topology with one node for each pod of sheaf.yaml, whose site is the zone of the pod's host. It needs kubectl and jq.
# A node that has a pod's name keeps it. The others get the remaining pods, in order of zone, so that neighbours share a site.
#
# Usage: place.sh TOPOLOGY_FILE
set -eu

directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT
replica_count=$(kubectl get statefulset sheaf --output 'jsonpath={.spec.replicas}')
kubectl wait statefulset sheaf --for "jsonpath={.status.replicas}=$replica_count" --timeout 5m >&2
kubectl wait pod --selector app.kubernetes.io/name=sheaf --for condition=PodScheduled --timeout 5m >&2
kubectl get pod --selector app.kubernetes.io/name=sheaf --output json >"$directory/pods.json"
kubectl get node --output json >"$directory/hosts.json"

jq --slurpfile pod_lists "$directory/pods.json" --slurpfile host_lists "$directory/hosts.json" '
  ($host_lists[0].items | map({(.metadata.name): .metadata.labels["topology.kubernetes.io/zone"]}) | add) as $zones
  | ($pod_lists[0].items | map({
      name: .metadata.name,
      site: ($zones[.spec.nodeName] // error("host \(.spec.nodeName) has no label topology.kubernetes.io/zone")),
      host: "\(.metadata.name).sheaf.\(.metadata.namespace).svc"
    }) | sort_by(.site, .name)) as $pods
  | [.nodes[].name] as $names
  | if ($names | length) > ($pods | length) then error("the file has \($names | length) nodes, expected at most \($pods | length), one for each pod") else . end
  | ([$names - [$pods[].name], [$pods[].name] - $names] | transpose | map(select(.[0]) | {(.[0]): .[1]}) | add // {}) as $renames
  | .tiles[].node |= ($renames[.] // .)
  | (.nodes | map({(.name): .backups}) | add) as $backups
  | .nodes = ($pods | map(
      {name, machine: .name, site, peer_address: "\(.host):7000", client_address: "\(.host):7001"}
      + if $backups[.name] then {backups: $backups[.name]} else {} end))
' "$1"
