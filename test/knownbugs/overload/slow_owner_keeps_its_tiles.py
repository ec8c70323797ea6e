"""K403: an owner that lacks CPU time for its reads fails them, and keeps its tiles beside two idle backups.

Usage: slow_owner_keeps_its_tiles.py SHEAF_BINARY CHECKOUT [--control]

Signals limit the owner's CPU time. The control stops the owner instead, which causes a failover.
"""

import collections
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "common"))
from script import SetupError, run_script

# The owner gets SLOW_CPU_SHARE cores at the first rate of writes and of reads. A busy host takes a lower rate, and a share in proportion.
CALL_RATES, SLOW_CPU_SHARE = (5000, 2500, 1250, 600), 0.27
MIN_TIMELY_FRACTION = 0.9
SETTLE_TIMEOUT_S = 120


def generate_topology(binary: str) -> dict:
    """Returns three groups of three nodes that back up each other. The last holds no replica of the cluster state."""
    topology = json.loads(subprocess.check_output([binary, "topology", "generate", "--tiles=720", "--nodes=9", "--machines=9", "--sites=3"]))
    sites = [[node for node in topology["nodes"] if node["site"] == f"s{index}"] for index in range(3)]
    for group in zip(*sites):
        for index, node in enumerate(group):
            node["backups"] = [group[(index + step) % 3]["name"] for step in (1, 2)]
    for index, node in enumerate(topology["nodes"]):
        node.update(peer_address=f"127.0.0.1:{7000 + index}", client_address=f"127.0.0.1:{8000 + index}")
    return topology


def list_tiles(topology: dict, owner: str) -> list[dict]:
    """Returns the tiles of owner in the format of load_generator.go."""
    strip_sizes = collections.Counter(strip["name"] for overlap in topology["overlaps"] for strip in overlap["strips"])
    tiles = []
    for tile in topology["tiles"]:
        if tile["node"] == owner:
            overlaps = [overlap for overlap in topology["overlaps"] if tile["name"] in overlap["tiles"]]
            strips = [strip["name"] for overlap in overlaps for strip in overlap["strips"] if strip_sizes[strip["name"]] == 1]
            tiles.append({"Name": tile["name"], "Strips": strips + tile["private_strips"], "Overlaps": [overlap["name"] for overlap in overlaps]})
    return tiles


def wait_until_settled(binary: str, environment: dict[str, str]) -> None:
    deadline = time.monotonic() + SETTLE_TIMEOUT_S
    while "redundancy restored" not in (status := subprocess.run([binary, "status", "--address=127.0.0.1:8000"], capture_output=True, text=True, env=environment)).stdout:
        if time.monotonic() > deadline:
            raise SetupError(f"the cluster has not settled within {SETTLE_TIMEOUT_S} s: {status.stdout[-500:]}{status.stderr[-500:]}")
        time.sleep(0.5)


def enforce_cpu_share(process: subprocess.Popen, share: float, has_ended: threading.Event) -> None:
    """Stops process while its CPU time exceeds share of one core."""
    with contextlib.suppress(PermissionError):
        os.nice(-15)
    cpu_clock = ~process.pid << 3 | 2
    credit_s, previous_time, previous_cpu_s = 0.0, time.monotonic(), time.clock_gettime(cpu_clock)
    while not has_ended.wait(0.002):
        now, cpu_s = time.monotonic(), time.clock_gettime(cpu_clock)
        credit_s = min(credit_s + share * (now - previous_time) - (cpu_s - previous_cpu_s), 0.01 * share)
        process.send_signal(signal.SIGCONT if credit_s > 0 else signal.SIGSTOP)
        previous_time, previous_cpu_s = now, cpu_s


def measure_timely_fractions(generator: subprocess.Popen, rate: int, duration_s: float) -> list[float]:
    """Runs the load for twice duration_s, and returns the timely fractions of the writes and of the reads in the second half."""
    for delay_s in (0, duration_s, duration_s):
        time.sleep(delay_s)
        print(rate, file=generator.stdin, flush=True)
        started_count, *timely_counts = map(int, generator.stdout.readline().split())
    return [count / max(started_count, 1) for count in timely_counts]


def check_slow_owner(binary: str, is_control: bool) -> tuple[bool, str]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory_name, contextlib.ExitStack() as cleanup:
        directory, topology = Path(directory_name), generate_topology(binary)
        environment = {**os.environ, "XDG_STATE_HOME": str(directory / "state"), "SHEAF_CREDENTIALS": str(directory / "credentials")}

        def start_process(command: list, **options) -> subprocess.Popen:
            process = cleanup.enter_context(subprocess.Popen(command, text=True, **options))
            cleanup.callback(process.kill)
            return process

        source = Path(__file__).resolve().with_name("load_generator.go")
        subprocess.run(["go", "build", "-C", sys.argv[2], "-buildvcs=false", "-o", directory / "generator", source], check=True)
        (directory / "topology.json").write_text(json.dumps(topology))
        subprocess.run([binary, "credentials", "create", "--topology", directory / "topology.json", "--output-dir", directory / "credentials"], check=True, capture_output=True)
        owner = [node for node in topology["nodes"] if node["site"] == "s0"][-1]
        processes = {}
        for name in (node["name"] for node in topology["nodes"]):
            command = [binary, "node", "--bootstrap", "--disable-balancing", "--topology", directory / "topology.json", "--name", name, "--data-dir", directory / name]
            if name in (owner["name"], *owner["backups"]):
                # The priority keeps a busy host from adding its own lag. Without the privilege, nice only warns.
                command = ["nice", "-n", "-10", "taskset", "-c", str(random.choice(list(os.sched_getaffinity(0)))), *command]
            with open(directory / f"{name}.log", "w") as log:
                processes[name] = start_process(command, stdout=log, stderr=log, env={**environment, "GOMAXPROCS": "1", "GOMEMLIMIT": "2GiB"})
        wait_until_settled(binary, environment)

        plan = {"CredentialsDirectory": str(directory / "credentials"), "Seeds": [node["client_address"] for node in topology["nodes"]], "Tiles": list_tiles(topology, owner["name"])}
        (directory / "plan.json").write_text(json.dumps(plan))
        generator = start_process([directory / "generator", directory / "plan.json"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        rate = next((rate for rate in CALL_RATES if min(measure_timely_fractions(generator, rate, 4)) >= 0.97), None)
        if rate is None:
            raise SetupError(f"this host does not carry {CALL_RATES[-1]} writes and reads per second")

        def count_takeovers() -> int:
            return sum((directory / f"{name}.log").read_text(errors="replace").count("owns a tile") for name in owner["backups"])

        previous_count, share, has_ended = count_takeovers(), 0 if is_control else SLOW_CPU_SHARE * rate / CALL_RATES[0], threading.Event()
        throttle = threading.Thread(target=enforce_cpu_share, args=(processes[owner["name"]], share, has_ended))
        throttle.start()
        cleanup.callback(throttle.join)
        cleanup.callback(has_ended.set)
        write_fraction, read_fraction = measure_timely_fractions(generator, rate, 8)
        takeover_count = count_takeovers() - previous_count
    return min(write_fraction, read_fraction) < MIN_TIMELY_FRACTION and takeover_count < len(plan["Tiles"]), (
        f"of {rate} a second, {write_fraction:.0%} of the writes and {read_fraction:.0%} of the reads were timely "
        f"from 8 to 16 s after the limit of {share} cores; the backups took over {takeover_count} tiles")


run_script(check_slow_owner)
