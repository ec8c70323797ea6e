#!/usr/bin/env python3
"""A running node is copied without a change of access times, and crashes within 10 s. Restored in place beside an empty disk, it loses writes silently.

n2 is down while n0 and n1 acknowledge a write. n1 then returns empty, and n0 on the copy, whose marker is still valid.

--skip-unchanged: the restore leaves the files that equal their copies, as rsync does.
--control: the copy updates the access times, so n0 replaces its marker.
Usage: copy_without_access_time_loses_writes.py SHEAF_BINARY [--skip-unchanged] [--control]"""
import filecmp
import os
import signal
import subprocess
import time

from cluster import (IS_CONTROL, Cluster, call_method, create_directory, create_topology, create_triples, get_values, has_flag, is_acknowledged,
                     run_main, wait_until, write_values)


def main() -> tuple[bool, str]:
    cluster = Cluster(create_topology(create_triples(6), [{"name": "east", "node": "n0", "private_strips": ["yard"]}]), "--disable-balancing").bootstrap_nodes()
    directory, backup = cluster.get_data_directory(0), create_directory()
    assert is_acknowledged(write_values(0, "east", "yard", train=0))

    def get_marker_time() -> int:
        return os.stat(f"{directory}/copy-marker").st_ctime_ns

    first_marker_time = get_marker_time()
    assert wait_until(lambda: get_marker_time() != first_marker_time, 20), "n0 has not replaced its marker"
    cluster.nodes[0].send_signal(signal.SIGSTOP)
    archive = subprocess.check_output(["tar", "-c", *([] if IS_CONTROL else ["--atime-preserve=system"]), "-C", directory, "."])
    cluster.nodes[0].send_signal(signal.SIGCONT)
    subprocess.run(["tar", "-x", "-C", backup], input=archive, check=True)
    time.sleep(1)
    cluster.kill_nodes(2)
    assert wait_until(lambda: is_acknowledged(write_values(0, "east", "yard", train=1)), 20)
    cluster.kill_nodes(0)
    cluster.wipe_node(1)
    for name in set(os.listdir(directory)) - set(os.listdir(backup)):
        os.remove(f"{directory}/{name}")
    for name in filecmp.cmpfiles(backup, directory, os.listdir(backup), shallow=False)[0] if has_flag("skip-unchanged") else ():
        os.remove(f"{backup}/{name}")
    subprocess.run(["cp", "-a", f"{backup}/.", directory], check=True)
    for index in range(3):
        cluster.start_node(index)
    response = wait_until(lambda: "code" not in (read := call_method(0, "ReadTile", tile="east")) and [read], 20)
    if not response:
        detail = call_method(0, "ReadTile", tile="east").get("message", "")
        assert "accept-data-loss" in detail, detail
        return False, "the tile waits"
    return get_values(response[0]) != {"train": 1}, f"the tile serves {get_values(response[0])}"


run_main(main)
