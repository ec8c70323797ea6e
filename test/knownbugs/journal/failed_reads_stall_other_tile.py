#!/usr/bin/env python3
"""A TypeScript client's reads of a tile without reachable replicas keep moving its writes of another tile to a seed that cannot serve them (P8).

A partition separates the replicas of tile a from those of tile b. The client has followsOwner: false, and reaches one seed on each side.
--control: the client does not read b.
Usage: failed_reads_stall_other_tile.py SHEAF_BINARY CHECKOUT [--control]. Needs 'npm ci' in CHECKOUT/client/typescript."""
import json, subprocess, threading
from cluster import ARGUMENTS, Cluster, IS_CONTROL, create_overlap, create_topology, create_triples, partition_network, run_main, start_process, wait_until

TYPESCRIPT_SOURCE = '''
const { Client, createPut } = await import(process.argv[1]);
const client = new Client({ seeds: ["http://127.0.0.1:8000", "http://127.0.0.1:8003"], followsOwner: false });
async function repeatCall(intervalMs, call) {
  for (;; await new Promise((resolve) => setTimeout(resolve, intervalMs))) await call();
}
if (process.argv[2] === "read") repeatCall(50, () => client.readOverlap({ tile: "b", overlap: "b-d", allowStale: true }).catch(String));
await repeatCall(100, async () => {
  const startTime = performance.now();
  const error = await client.write("a", [createPut("s", "position", "train", 1n)]).then(() => "", String);
  console.log(JSON.stringify({ durationMs: Math.round(performance.now() - startTime), error }));
});
'''
SLOW_WRITE_MS = 1000
# One slow write is legitimate, since the client may be at the wrong seed when the partition begins.
MAX_SLOW_WRITE_COUNT = 1


def main():
    tiles = [{"name": name, "node": f"n{index}", "pinned": True} for name, index in zip("abcd", (0, 3, 1, 4))]
    Cluster(create_topology(create_triples(6), tiles, [create_overlap("a", "c", "s"), create_overlap("b", "d", "t")])).bootstrap_nodes()
    arguments, writes = [f"{ARGUMENTS[1]}/client/typescript/dist/index.js", "control" if IS_CONTROL else "read"], []
    client = start_process(["node", "--input-type=module", "--eval", TYPESCRIPT_SOURCE, *arguments], stdout=subprocess.PIPE, text=True)
    threading.Thread(target=lambda: [writes.append(json.loads(line)) for line in client.stdout], daemon=True).start()
    assert wait_until(lambda: sum(not write["error"] for write in writes) >= 10, 90), writes[-3:]
    partition_network([0, 1, 2], [3, 4, 5])
    first_index = len(writes)

    def list_slow_durations(): return [write["durationMs"] for write in writes[first_index:] if write["durationMs"] > SLOW_WRITE_MS]

    has_bug = wait_until(lambda: len(list_slow_durations()) > MAX_SLOW_WRITE_COUNT, 30)
    assert client.poll() is None, f"the client exited with status {client.returncode}"
    return has_bug, f"of {len(writes) - first_index} writes during the partition, these took over {SLOW_WRITE_MS} ms: {list_slow_durations()}"


run_main(main)
