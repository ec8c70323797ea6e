"""A district watch that moves to another node keeps an overlap agreed, while its copy of the wide strip goes back to an older value.

After an agreed overlap event, the copy of each wide strip must include or supersede that version (api.md: Districts; K566).

t0 and t1 are in region A (n0 to n2), and t2 to t7 in region B (n3 to n5). The client reaches both. The regions are cut off from each
other, and t0 then acknowledges "occupied". --control starts the watch in region B, so that it does not move.
--typescript runs the TypeScript client in place of `sheaf watch`. Needs root and nft.
"""

import json
import subprocess
import sys
import threading
import time
from pathlib import Path

from feed_cluster import BINARY, IS_CONTROL, Cluster, build_topology, run_script, wait_until

sys.path.append(str(Path(__file__).resolve().parents[1]))
from common.typescript import bundle_program

TILE_COUNT = 8
REGION_GROUP_IDS = (61001, 61002)
PROGRAM = """
import { toJsonString } from "@bufbuild/protobuf";
import { WatchEventSchema } from "./src/gen/sheaf/v1/sheaf_pb.ts";
import { Client } from "./src/index.ts";
const [addresses, tiles] = process.argv.slice(2).map((list) => list.split(","));
for await (const event of new Client({ seeds: addresses.map((address) => `http://${address}`) }).watch({ tiles })) {
  console.log(toJsonString(WatchEventSchema, event));
}
"""


class RegionCluster(Cluster):
    def start_node(self, node: str, *flags: str) -> None:
        """The group ID lets nft tell the node's packets from the client's."""
        command = [BINARY, "node", "--topology", self.topology_path, "--name", node, "--data-dir", self.directory / node, *flags]
        with open(self.directory / f"{node}.log", "ab") as log:
            self.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, group=REGION_GROUP_IDS[int(node[1]) // 3])


def build_regions() -> dict:
    topology = build_topology(node_count=6)
    for index, node in enumerate(topology["nodes"]):
        node["backups"] = [f"n{index // 3 * 3 + (index + step) % 3}" for step in (1, 2)]
    topology["tiles"] = [{"name": f"t{index}", "node": f"n{index if index < 2 else 3 + index % 3}"} for index in range(TILE_COUNT)]
    topology["overlaps"] = [{"name": f"o{index}", "tiles": [f"t{index}", f"t{index + 1}"], "strips": [{"name": "line"}]} for index in range(TILE_COUNT - 1)]
    return topology


def check_copy(directory: Path) -> tuple[bool, str]:
    with RegionCluster(directory, build_regions()) as cluster:

        def write_block(text: str) -> None:
            cluster.call_method("Write", node="n0", tile="t0", writes=[{"strip": "line", "field": "note", "key": "block-1", "value": {"text": text}}])

        write_block("free")
        tiles, seeds = [f"t{index}" for index in range(TILE_COUNT)], [cluster.addresses[node] for node in ("n0", "n3")]
        if IS_CONTROL:
            tiles, seeds = tiles[::-1], seeds[::-1]
        command = [BINARY, "watch", "--json", "--tiles", ",".join(tiles), "--address", ",".join(seeds)]
        if "--typescript" in sys.argv:
            bundle_program(PROGRAM, str(directory / "watch.mjs"))
            command = ["node", directory / "watch.mjs", ",".join(seeds), ",".join(tiles)]
        watch = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        cluster.clients.append(watch)
        # Each state is (time, whether o0 and the strip are both agreed, the value of block-1, the last version of o0).
        states: list[tuple[float, bool, str | None, str | None]] = []

        def apply_events() -> None:
            is_agreed, value, version = {}, None, None
            for event in map(json.loads, watch.stdout):
                is_agreed[event.get("overlap") or event.get("strip")] = event.get("status") == "OVERLAP_STATUS_AGREED"
                if event.get("overlap") == "o0":
                    version = event.get("version")
                if event.get("strip") == "line":
                    value = next((cell["value"]["text"] for cell in event.get("cells", [])), None if event.get("snapshot") else value)
                states.append((time.monotonic(), bool(is_agreed.get("o0") and is_agreed.get("line")), value, version))

        threading.Thread(target=apply_events, daemon=True).start()
        if not wait_until(lambda: bool(states) and states[-1][1:3] == (True, "free"), 10):
            raise RuntimeError("the watch has no agreed copy")
        time.sleep(1)
        rules = f"meta skgid {REGION_GROUP_IDS[0]} th dport 7006-7011 drop; meta skgid {REGION_GROUP_IDS[1]} th dport 7000-7005 drop;"
        subprocess.run(["nft", f"add table inet cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}"], check=True)
        write_block("occupied")
        written_at = time.monotonic()
        time.sleep(8)
    # A version of o0 with which the copy has shown "occupied" as agreed must never show "free". An event may be 350 ms old.
    occupied_versions = {version for _, is_agreed, value, version in states if is_agreed and value == "occupied"}
    wrong_indexes = [index for index, (received_at, is_agreed, value, version) in enumerate(states[:-1])
                     if is_agreed and value == "free" and version in occupied_versions and received_at > written_at + 0.6]
    if not wrong_indexes:
        return True, f'none of {len(states)} states had o0 and the strip agreed with "free" after "occupied"'
    start_time, end_time = states[wrong_indexes[0]][0], states[wrong_indexes[-1] + 1][0]
    return False, (f'{start_time - written_at:.2f} s after t0 acknowledged "occupied", and after the watch had shown it, the copy went back to "free"; '
                   f"o0 and the strip were both agreed for {1000 * (end_time - start_time):.0f} ms")


run_script(check_copy)
