"""WA6, TS5, FW1: an open watch ends with not_found, although its tile exists.

usage: python3 outdated_node_ends_watch_as_not_found.py SHEAF_BINARY CHECKOUT [--control]
It needs 'npm ci' in CHECKOUT/client/typescript.

Node n4 is down while tile t2 is added. A TypeScript client with the seeds n0 and n4 watches t2. All nodes then lose power, and n4
starts 3 s before the others. In the control, n4 is down at another time, and so knows t2.
"""

import copy
import subprocess
import threading
import time

from common import AGREED, ARGUMENTS, Cluster, IS_CONTROL, build_topology, call_method, find_typescript_client, run_script, start_process, wait_until

SOURCE = '''
import { Client, OverlapStatus } from "ENTRY";
try {
  for await (const event of new Client({ seeds: ["http://127.0.0.1:8000", "http://127.0.0.1:8004"] }).watch({ tile: "t2" })) {
    console.log(OverlapStatus[event.status]);
  }
} catch (error) {
  console.log(`ended: ${error.message}`);
}
'''


def check_watch(directory):
    binary, checkout = ARGUMENTS
    (directory / "watch.mjs").write_text(SOURCE.replace("ENTRY", str(find_typescript_client(checkout))))
    extended = build_topology(5, [0, 1, 0], [(0, 1, ["s0"]), (1, 2, ["s1"])])
    initial = copy.deepcopy(extended)
    del initial["tiles"][2], initial["overlaps"][1]
    cluster = Cluster(binary, directory, initial, "--disable-balancing")
    if not IS_CONTROL:
        cluster.kill_node(4)
    cluster.apply_topology(extended)
    watcher, lines = start_process("node", directory / "watch.mjs", stdout=subprocess.PIPE, text=True), [""]
    threading.Thread(target=lambda: [lines.append(line.strip()) for line in watcher.stdout], daemon=True).start()
    wait_until(lambda: lines.count("AGREED") > 4, 20, "an agreed event")
    for index in list(cluster.processes):
        cluster.kill_node(index)
    cluster.start_node(4)
    time.sleep(3)
    for index in range(4):
        cluster.start_node(index)
    wait_until(lambda: call_method(8004, "ReadOverlap", tile="t2", overlap="o1")["status"] == AGREED, 30, "an agreed read")
    wait_until(lambda: lines[-1] != "UNSETTLED", 20, "the watch resumes or ends")
    return lines[-1].startswith("ended"), f"t2 exists and is agreed; the watch's last state is: {lines[-1]}"


run_script(check_watch)
