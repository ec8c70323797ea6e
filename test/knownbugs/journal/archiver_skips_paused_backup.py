#!/usr/bin/env python3
"""The archiver starts while the only replica that retains the changes is paused for 6 s. The archive lacks them.

--control: no pause.
Usage: archiver_skips_paused_backup.py SHEAF_BINARY [--control]"""
import glob
import os
import signal
import subprocess
import time

from cluster import BINARY, IS_CONTROL, Cluster, call_method, create_topology, create_triples, get_address, is_acknowledged, run_main, start_process

CHANGE_COUNT, RANDOM_BYTE_COUNT = 100, 20000

def main() -> tuple[bool, str]:
    topology = create_topology(create_triples(3), [{"name": "west", "node": "n0", "private_strips": ["depot"]}]) | {"fields": [{"name": "note", "type": "text"}]}
    cluster = Cluster(topology, "--failure-timeout", "1s")
    for index in range(3):
        cluster.start_node(index, "--bootstrap", *(["--change-retention-bytes", "300000"] if index < 2 else []))
    cluster.wait_until_settled()
    cluster.run_command("changes", "--until-now")
    for _ in range(CHANGE_COUNT):
        write = {"strip": "depot", "field": "note", "key": "k", "value": {"text": os.urandom(RANDOM_BYTE_COUNT).hex()}}
        assert is_acknowledged(call_method(0, "Write", tile="west", writes=[write]))
    time.sleep(2)
    if not IS_CONTROL:
        cluster.nodes[2].send_signal(signal.SIGSTOP)
    archive = f"{cluster.directory}/archive"
    archiver = start_process([BINARY, "archive", archive, "--address", get_address(0)], stderr=subprocess.DEVNULL)
    time.sleep(6)
    cluster.nodes[2].send_signal(signal.SIGCONT)
    time.sleep(6)
    archiver.terminate()
    assert archiver.wait() == 0, "the archiver has failed"
    byte_count = sum(map(os.path.getsize, glob.glob(f"{archive}/changes/**/*.parquet", recursive=True)))
    expected_byte_count = CHANGE_COUNT * RANDOM_BYTE_COUNT
    return byte_count < expected_byte_count, f"the changes table has {byte_count} bytes, expected at least {expected_byte_count}"

run_main(main, 80)
