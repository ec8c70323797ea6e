#!/usr/bin/env python3
"""Measures what the size of the topology costs one node, the controller and the commands, and compares that with the targets.

Node n0 has 80 tiles and 240 replicas, and the controller z has no tile. Each has one core to itself. The bulk nodes hold all
other tiles, with a failure timeout that suits their size. The default size takes about 3 minutes, 6 cores and 16 GB, and the
loopback ports from 17000. The exit status is 1 if a target is missed.
"""
import argparse
import contextlib
import glob
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from typing import Any

BASE_PORT = 17000
OVERLAPS_PER_TILE = 20
NODE_TILE_COUNT = 80
NODE_FLAGS = ["--failure-timeout", "10s", "--repair-delay", "1h", "--disable-balancing"]
CORES = sorted(os.sched_getaffinity(0))
JSONObject = dict[str, Any]


def fetch(port: int, path: str) -> tuple[int, bytes]:
    """Returns the HTTP status, which is 0 without an answer, and the body."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}{path}", timeout=10) as response:
            return response.status, response.read()
    except OSError as error:
        return getattr(error, "code", 0), b""


def wait_until(condition: Callable[[], bool], description: str, timeout: float = 600) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout} s")
        time.sleep(0.02)


def make_node_spec(name: str, index: int, backups: list[str]) -> JSONObject:
    port = BASE_PORT + 3 * index
    return {"name": name, "machine": "m-" + name, "backups": backups,
            "peer_address": f"127.0.0.1:{port}", "client_address": f"127.0.0.1:{port + 1}"}


class Node:
    def __init__(self, binary: str, directory: str, spec: JSONObject, cores: list[int]) -> None:
        name = spec["name"]
        self.port = int(spec["client_address"].rpartition(":")[2])
        self.log_path = f"{directory}/{name}.log"
        self.arguments = ["taskset", "-c", ",".join(map(str, cores)), binary, "node", "--topology", f"{directory}/topology.json",
                          "--name", name, "--data-dir", f"{directory}/{name}", "--pprof-address", f"127.0.0.1:{self.port + 1}", *NODE_FLAGS]
        self.process = self.start("--bootstrap")

    def start(self, *flags: str) -> subprocess.Popen[bytes]:
        with open(self.log_path, "a") as log:
            return subprocess.Popen([*self.arguments, *flags], stdout=log, stderr=log)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def get_readiness(self) -> int:
        if self.process.poll() is not None:
            with open(self.log_path) as log:
                raise RuntimeError(f"a node has exited: {log.read()[-1000:]}")
        return fetch(self.port, "/readyz")[0]

    def read_process_file(self, name: str) -> str:
        with open(f"/proc/{self.process.pid}/{name}") as file:
            return file.read()

    def get_cpu_seconds(self) -> float:
        tasks = glob.glob("task/*/schedstat", root_dir=f"/proc/{self.process.pid}")
        return sum(int(self.read_process_file(task).split()[0]) for task in tasks) / 1e9

    def get_peak_mb(self) -> float:
        return int(re.findall(r"VmHWM:\s+(\d+)", self.read_process_file("status"))[0]) / 1024

    def measure_live_mb(self) -> float:
        profile = fetch(self.port + 1, "/debug/pprof/heap?gc=1&debug=1")[1]
        return int(re.findall(rb"# HeapAlloc = (\d+)", profile)[0]) / 2**20

    def reset_peak(self) -> None:
        with open(f"/proc/{self.process.pid}/clear_refs", "w") as file:
            file.write("5")


class Measurement:
    def __init__(self, binary: str, directory: str, tile_count: int, bulk_node_count: int, screenshot_directory: str) -> None:
        self.binary, self.directory, self.screenshot_directory = binary, directory, screenshot_directory
        self.missed_count = 0
        node_count = str(tile_count // NODE_TILE_COUNT)
        text = self.run("topology", "generate", "--tiles", str(tile_count), "--overlaps", str(OVERLAPS_PER_TILE * tile_count),
                        "--nodes", node_count, "--machines", node_count)
        head, separator, overlaps = text.partition(',\n  "overlaps": [')
        self.outline: JSONObject = json.loads(head + "}")
        self.overlaps_text = separator + overlaps
        self.tiles_by_node = self.place_tiles(int(node_count), bulk_node_count)
        self.write_file("topology.json")

    def place_tiles(self, generated_count: int, bulk_node_count: int) -> dict[str, list[JSONObject]]:
        small, bulk = ["n0", "n1", "n2"], [f"bulk{index}" for index in range(bulk_node_count)]
        groups = [small, *(bulk[start:start + 3] for start in range(0, len(bulk), 3))]
        backups = {name: [other for other in group if other != name] for group in groups for name in group} | {"z": small[1:]}
        self.outline["nodes"] = [make_node_spec(name, index, backups[name]) for index, name in enumerate(backups)]
        tiles_by_node: dict[str, list[JSONObject]] = {}
        for tile in self.outline["tiles"]:
            index = int(tile["node"][1:])
            offset = index - generated_count // 2
            tile["node"] = small[offset] if 0 <= offset < len(small) else bulk[len(bulk) * index // generated_count]
            tiles_by_node.setdefault(tile["node"], []).append(tile)
        return tiles_by_node

    def write_file(self, name: str) -> str:
        path = f"{self.directory}/{name}"
        with open(path, "w") as file:
            file.write(json.dumps(self.outline)[:-1] + self.overlaps_text)
        return path

    def run(self, *arguments: str) -> str:
        result = subprocess.run([self.binary, *arguments], stdout=subprocess.PIPE, text=True, check=False, timeout=600)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stdout[-3000:]}")
        return result.stdout

    def time_command(self, *arguments: str) -> float:
        start_time = time.monotonic()
        self.run(*arguments)
        return time.monotonic() - start_time

    def report(self, name: str, actual: float, unit: str, target: float | None = None) -> None:
        is_missed = target is not None and actual > target
        self.missed_count += is_missed
        verdict = "" if target is None else f"target {target:g}" + (", MISSED" if is_missed else "")
        print(f"{name:58}{actual:9.2f} {unit:8}{verdict}", flush=True)

    def measure_apply(self, name: str, node: Node, controller: Node, *flags: str, is_large: bool = False) -> None:
        self.outline["base_generation"] = self.outline["generation"]
        self.outline["generation"] += 1
        path = self.write_file("next.json")
        controller.reset_peak()
        controller_seconds, node_seconds = controller.get_cpu_seconds(), node.get_cpu_seconds()
        seconds = self.time_command("topology", "apply", path, "--address", f"127.0.0.1:{controller.port}", *flags)
        time.sleep(0.5)
        self.report(f"apply that {name}: the whole command", seconds, "s", None if is_large else 3)
        self.report("  on the controller", controller.get_cpu_seconds() - controller_seconds, "CPU-s")
        self.report("  on the controller", controller.get_peak_mb(), "MB", None if is_large else 300)
        self.report("  on n0", node.get_cpu_seconds() - node_seconds, "CPU-s")
        time.sleep(3)

    def measure_applies(self, node: Node, controller: Node) -> None:
        distant_tile = self.tiles_by_node["bulk0"][0]
        distant_tile["private_strips"].append("added")
        self.measure_apply("adds a strip", node, controller)
        self.outline["tiles"].append({"name": "added", "node": "bulk0"})
        overlap = {"name": "spur", "tiles": [distant_tile["name"], "added"], "strips": [{"name": "spur"}]}
        self.overlaps_text = self.overlaps_text.replace("[", f"[{json.dumps(overlap)},", 1)
        self.measure_apply("adds a tile", node, controller)
        self.outline["nodes"].append(make_node_spec("added", len(self.outline["nodes"]), []))
        self.measure_apply("adds a machine", node, controller)

    def measure_large_applies(self, node: Node, controller: Node) -> None:
        """Adds a line with a tenth of the tiles, recalibrates it and removes it. Then it changes a field, which redefines every tile."""
        tiles, overlaps_text = self.outline["tiles"], self.overlaps_text
        bulk_names = [name for name in self.tiles_by_node if name.startswith("bulk")]
        count = len(tiles) // 10
        added = [{"name": f"line{index}", "node": bulk_names[len(bulk_names) * index // count]} for index in range(count)]
        self.outline["tiles"] = tiles + added
        for offset, name in enumerate((f"adds {count} tiles", f"recalibrates their {count * OVERLAPS_PER_TILE} overlaps")):
            overlaps = [{"name": f"line{index}-{track}", "tiles": [f"line{index}", f"line{(index + 1) % count}"],
                         "strips": [{"name": f"line{index}-{track}", "maps": {"position": [{}, {"offset": offset + 1}]}}]}
                        for index in range(count) for track in range(OVERLAPS_PER_TILE)]
            self.overlaps_text = overlaps_text.replace("[", "[" + "".join(f"\n    {json.dumps(overlap)}," for overlap in overlaps), 1)
            self.measure_apply(name, node, controller, is_large=True)
        self.outline["tiles"], self.overlaps_text = tiles, overlaps_text
        self.measure_apply("removes them", node, controller, "--delete-data", is_large=True)
        self.outline["fields"][0]["residual_unit"] = 7
        self.measure_apply("changes a field", node, controller, is_large=True)

    def measure_node(self, node: Node) -> None:
        address = ["--address", f"127.0.0.1:{node.port}"]
        cpu_seconds = node.get_cpu_seconds()
        self.run("cluster", "move-tile", self.tiles_by_node["bulk0"][1]["name"], "n0", *address)
        self.report("gaining a replica", node.get_cpu_seconds() - cpu_seconds, "CPU-s", 0.2)
        tile = self.tiles_by_node["n0"][0]
        put = ["put", tile["name"], tile["private_strips"][0], "position", "k", "1"]
        for flags in (address, ["--topology", f"{self.directory}/topology.json"]):
            self.report(f"put {flags[0]}, median of 5", sorted(self.time_command(*put, *flags) for _ in range(5))[2], "s", 0.3)

    def measure_dashboard(self, node: Node) -> None:
        """Opens the page twice. The node's garbage also grows without it, so its peak is compared with that of an idle minute."""
        node.reset_peak()
        time.sleep(60)
        idle_mb = node.get_peak_mb()
        web_directory = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../web")
        arguments = [f"http://127.0.0.1:{node.port}/", self.tiles_by_node["n1"][NODE_TILE_COUNT // 2]["name"], self.screenshot_directory]
        command = ["npm", "--prefix", web_directory, "run", "--silent", "measure-freshness", "--", *arguments]
        live_mbs = [node.measure_live_mb()]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as browser:
            while browser.poll() is None:
                live_mbs.append(node.measure_live_mb())
                time.sleep(0.1)
        self.report(f"an open dashboard: its node's live heap, most of {len(live_mbs)}", max(live_mbs) - live_mbs[0], "MB", 50)
        node.reset_peak()
        start_mb, cpu_seconds, start_time = node.get_peak_mb(), node.get_cpu_seconds(), time.monotonic()
        subprocess.run(command, check=True)
        self.report("  resident peak, above that at the start", node.get_peak_mb() - start_mb, "MB")
        self.report("  resident peak, above that of an idle minute", node.get_peak_mb() - idle_mb, "MB", 50)
        self.report("  processor", (node.get_cpu_seconds() - cpu_seconds) / (time.monotonic() - start_time), "cores")

    def measure_restart(self, node: Node) -> None:
        node.kill()
        start_time = time.monotonic()
        node.process = node.start()
        wait_until(lambda: node.get_readiness() != 0, "open client port")
        self.report("restart, until the client port opens", time.monotonic() - start_time, "s", 1)
        self.report("  peak", node.get_peak_mb(), "MB", 150)

    def measure_status(self, node: Node) -> None:
        status = ["status", "--address", f"127.0.0.1:{node.port}"]
        # The added node does not run, and holds no replica.
        self.run(*status, "--wait")
        self.report("status, median of 3", sorted(self.time_command(*status) for _ in range(3))[1], "s", 2)

    def measure(self, cleanups: contextlib.ExitStack, has_large_applies: bool) -> None:
        nodes = []
        for spec in self.outline["nodes"]:
            nodes.append(Node(self.binary, self.directory, spec, {"n0": CORES[:1], "z": CORES[1:2]}.get(spec["name"], CORES[2:])))
            cleanups.callback(nodes[-1].kill)
        node, controller = nodes[0], nodes[-1]
        wait_until(lambda: all(each.get_readiness() == 200 for each in nodes), "ready cluster")
        self.report("creation, on the node that creates", controller.get_cpu_seconds(), "CPU-s")
        self.report("  peak", controller.get_peak_mb(), "MB", 3000)
        time.sleep(10)
        if self.screenshot_directory:
            self.measure_dashboard(node)
        if has_large_applies:
            self.measure_large_applies(node, controller)
        self.measure_node(node)
        self.measure_applies(node, controller)
        self.measure_restart(node)
        self.measure_status(controller)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", help="the sheaf executable")
    parser.add_argument("--tiles", type=int, default=20_000, help="at least 2,000 (default %(default)s)")
    parser.add_argument("--bulk-nodes", type=int, default=12, choices=range(3, 250, 3), metavar="COUNT",
                        help="a multiple of 3; each takes 600 MB at first, and 'sheaf status' is as slow as the largest (default 12)")
    parser.add_argument("--dashboard", metavar="DIRECTORY", type=os.path.abspath,
                        help="also measure the dashboard, and save screenshots there; needs 'npm ci' in web, and CHROMIUM_PATH")
    parser.add_argument("--large-applies", action="store_true", help="also measure changes of thousands of tiles")
    options = parser.parse_args()
    if len(CORES) < 3 or options.tiles < 2000:
        parser.error(f"there are {len(CORES)} cores and {options.tiles} tiles, expected at least 3 and 2000")
    os.sched_setaffinity(0, CORES[2:])
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanups:
        os.environ["XDG_STATE_HOME"] = f"{directory}/hosts"
        measurement = Measurement(os.path.abspath(options.binary), directory, options.tiles, options.bulk_nodes, options.dashboard or "")
        measurement.measure(cleanups, options.large_applies)
    return 1 if measurement.missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
