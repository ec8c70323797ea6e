#!/usr/bin/env python3
"""A TypeScript watch with a heartbeat interval above 30 s never leaves a cut-off owner (WA6).

--control: the interval is 5 s.
Usage: long_heartbeat_keeps_cut_off_owner.py SHEAF_BINARY CHECKOUT [--control]"""
import subprocess
import threading
from cluster import (ARGUMENTS, Cluster, IS_CONTROL, create_overlap, create_topology, create_triples, is_acknowledged, partition_network, run_main,
                     start_process, wait_until, write_values)

CLIENT_SOURCE = """
const { Client, OverlapStatus } = await import(process.argv[1]);
const client = new Client({ seeds: ["http://127.0.0.1:8001", "http://127.0.0.1:8002"] });
for await (const event of client.watch({ tile: "a", heartbeatIntervalMs: Number(process.argv[2]) })) {
  console.log(OverlapStatus[event.status], event.cells.map((cell) => cell.key).join());
}
"""

def main():
    tiles = [{"name": "a", "node": "n1"}, {"name": "b", "node": "n0"}]
    Cluster(create_topology(create_triples(3), tiles, [create_overlap("a", "b", "border")])).bootstrap_nodes()
    command = ["node", "--input-type=module", "--eval", CLIENT_SOURCE, f"{ARGUMENTS[1]}/client/typescript/dist/index.js", "5000" if IS_CONTROL else "31000"]
    watcher, lines = start_process(command, stdout=subprocess.PIPE, text=True), []
    threading.Thread(target=lambda: [lines.append(line) for line in watcher.stdout], daemon=True).start()
    assert wait_until(lambda: any("AGREED" in line for line in lines), 40)
    partition_network([1], [0, 2])
    assert wait_until(lambda: is_acknowledged(write_values(2, "a", "border", later=1)), 40)
    has_moved = wait_until(lambda: any("later" in line for line in lines), 130)
    return not has_moved, f"the watch {'has' if has_moved else 'lacks'} the new owner's write"

run_main(main)
