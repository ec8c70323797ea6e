#!/usr/bin/env python3
"""A watch that is open during the finalization of an upgrade from 6f7d712 stays unsettled until its next heartbeat, although reads agree.

--control: the watch begins after the finalization.
Usage: watch_stays_unsettled_after_finalization.py SHEAF_BINARY FORMAT_5_BINARY [--control]"""
import os
import sys
import threading
import time

from cluster import AGREED, ARGUMENTS, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, read_overlap, run_main, wait_until, write_values

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.streams import start_watch


def main() -> tuple[bool, str]:
    threading.excepthook = lambda _: None
    tiles = [{"name": f"t{index}", "node": f"n{index}"} for index in range(3)]
    topology = create_topology(create_triples(3), tiles, [create_overlap("t0", "t1", "line"), create_overlap("t1", "t2", "line")])
    cluster = Cluster(topology, "--disable-balancing", binary=ARGUMENTS[1]).bootstrap_nodes()
    write_values(0, "t0", "line", train=1)
    cluster.upgrade_nodes(finalizes=IS_CONTROL)
    time.sleep(5)
    events = start_watch(8002, tile="t2", heartbeatIntervalMs=60000)
    assert wait_until(lambda: events, 5), "the watch has no event"
    cluster.run_command("cluster", "finalize-upgrade")
    assert wait_until(lambda: read_overlap(2, "t2", "t1-t2").get("status") == AGREED, 10), "no read is agreed"
    is_agreed = wait_until(lambda: events[-1]["status"] == AGREED, 10)
    return not is_agreed, f"the watch's last event after an agreed read is {events[-1]['status']}"


run_main(main)
