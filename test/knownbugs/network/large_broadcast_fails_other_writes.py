"""One request to a wide strip makes writes of other tiles fail on links of 100 Mbit/s. No fault is injected.

A corridor of 128 tiles runs on 4 nodes, each with an uplink of 100 Mbit/s and the default budgets.
One client for each node writes a private strip. One request then writes 7 texts of 65,000 bytes to the corridor's strip.
No write of the private strips may fail. The control sends the same request to a private strip.
"""

import os
import subprocess
import threading
import time

from network_cluster import IS_CONTROL, PEER_PORT, CallError, Cluster, build_topology, build_write, run_script, wait_until

TILE_COUNT, NODE_COUNT, LINK_RATE, KEY_COUNT, TEXT_BYTES = 128, 4, "100mbit", 7, 65000


def limit_uplinks():
    commands = ["qdisc add dev lo root handle 1: htb default 99"]
    for node in range(NODE_COUNT):
        commands += [
            f"class add dev lo parent 1: classid 1:{node + 1} htb rate {LINK_RATE} quantum 1500",
            f"qdisc add dev lo parent 1:{node + 1} bfifo limit 1000000",
            f"filter add dev lo parent 1: protocol ip u32 match ip protocol 17 0xff match ip sport {PEER_PORT + node} 0xffff flowid 1:{node + 1}",
        ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def check_other_writes():
    names = [f"t{index:03}" for index in range(TILE_COUNT)]
    overlaps = {f"o{index:03}": (names[index], names[index + 1], ["line"]) for index in range(TILE_COUNT - 1)}
    topology = build_topology(NODE_COUNT, {name: index * NODE_COUNT // TILE_COUNT for index, name in enumerate(names)}, overlaps)
    for tile in topology["tiles"]:
        tile["private_strips"] = ["p" + tile["name"]]
    cluster = Cluster(topology, ["--failure-timeout", "330ms"])
    cluster.run_command("status", "--wait")
    limit_uplinks()
    errors, latencies_s = [], []

    def write_private_strip(node):
        name = names[(2 * node + 1) * TILE_COUNT // (2 * NODE_COUNT)]
        while True:
            start = time.monotonic()
            try:
                cluster.call_method(node, "Write", tile=name, writes=[build_write("p" + name, "probe", 1)])
            except CallError as error:
                errors.append(str(error))
            latencies_s.append(time.monotonic() - start)
            time.sleep(0.02)

    for node in range(NODE_COUNT):
        threading.Thread(target=write_private_strip, args=(node,), daemon=True).start()
    time.sleep(3)
    assert not errors, f"a write failed before the request: {errors[0]}"
    writes = [build_write("pt000" if IS_CONTROL else "line", f"notice-{index}", os.urandom(TEXT_BYTES // 2).hex()) for index in range(KEY_COUNT)]
    cluster.call_method(0, "Write", tile=names[0], writes=writes)
    if not IS_CONTROL:
        assert wait_until(lambda: len(cluster.read_local_cells(NODE_COUNT - 1, names[-1], "line")) == KEY_COUNT, 60, 0.5), "the request has not spread"
    time.sleep(4)
    return bool(errors), f"{len(errors)} of {len(latencies_s)} private writes failed, and the slowest took {max(latencies_s):.2f} s {errors[:1]}"


run_script(check_other_writes)
