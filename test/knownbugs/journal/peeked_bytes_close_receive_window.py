#!/usr/bin/env python3
"""The Go client deadlocks its connection to a healthy owner during a large response, if tcp_rmem has the common value 87380.

A client that peeks leaves up to 4 KiB in the socket. Those bytes keep a coalesced socket buffer of 80 KiB allocated, so the receive
window stays closed, and the client waits for bytes that the node cannot send. The read ends only through another node.

Needs Linux 6.9 or later. CLIENT_BINARY, by default SHEAF_BINARY, runs `sheaf get`.
--control: tcp_rmem is the kernel's default, 131072.
Usage: peeked_bytes_close_receive_window.py SHEAF_BINARY [CLIENT_BINARY] [--control]"""
import re
import statistics
import subprocess
import time

from cluster import ARGUMENTS, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, is_acknowledged, run_main, write_values

READ_COUNT, CELL_COUNT = 60, 7000
STALL_TIMEOUT_S = 0.4


def list_blocked_sockets() -> set[tuple[str, ...]]:
    """Returns the client sockets that hold under 4 KiB of data in over 60,000 bytes of receive memory."""
    output = subprocess.run(["ss", "-tnmHO", "dport = :8000"], capture_output=True, text=True, check=True).stdout
    sockets = re.findall(r"ESTAB +(\d+) +\d+ +(\S+).*skmem:\(r(\d+)", output)
    return {socket for socket in sockets if 0 < int(socket[0]) < 4096 and int(socket[2]) > 60000}


def run_read() -> tuple[float, bool]:
    """Returns the duration of one read, and whether its socket was blocked in two samples 100 ms apart."""
    start_time, is_blocked = time.monotonic(), False
    process = subprocess.Popen([ARGUMENTS[-1], "get", "west", "--overlap", "west-east", "--json"], stdout=subprocess.DEVNULL)
    try:
        process.wait(STALL_TIMEOUT_S)
    except subprocess.TimeoutExpired:
        first_sample = list_blocked_sockets()
        time.sleep(0.1)
        is_blocked = bool(first_sample & list_blocked_sockets())
    process.wait()
    return time.monotonic() - start_time, is_blocked


def main() -> tuple[bool, str]:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    tiles = [{"name": "west", "node": "n0"}, {"name": "east", "node": "n1"}]
    cluster = Cluster(create_topology(create_triples(3), tiles, [create_overlap("west", "east", "border")])).bootstrap_nodes()
    assert is_acknowledged(write_values(0, "west", "border", **{f"train-{index}-{'x' * 60}": index for index in range(CELL_COUNT)}))
    cluster.wait_until_settled()
    subprocess.run(["sysctl", "-qw", f"net.ipv4.tcp_rmem=4096 {131072 if IS_CONTROL else 87380} 16777216"], check=True)
    results = [run_read() for _ in range(READ_COUNT)]
    blocked_durations = sorted(round(duration, 2) for duration, is_blocked in results if is_blocked)
    median_s = statistics.median(duration for duration, _ in results)
    return bool(blocked_durations), f"{len(blocked_durations)} of {READ_COUNT} reads deadlocked, and took {blocked_durations} s; the median is {median_s:.2f} s"


run_main(main)
