"""TS5, B10: a TypeScript watch leaves a removed overlap AGREED indefinitely if the removal coincides with its move to the owner.

usage: python3 typescript_watch_keeps_removed_overlap_agreed.py SHEAF_BINARY CHECKOUT [--control]

The client watches all overlaps of t0 through the seed n1. While its loop handles the second agreed event of o0, an apply replaces o0 with o1.
The client then replaces its stream with one to the owner n0, and discards the unsettled event of o0. The control has the seed n0.
"""

import subprocess
import time
from common import AGREED, ARGUMENTS, Cluster, IS_CONTROL, SetupError, build_topology, call_method, create_put, find_typescript_client, run_script, start_process, wait_until, write_cells


SOURCE = '''
import { Client, OverlapStatus } from "ENTRY";
import { once } from "node:events";
let agreedCount = 0;
for await (const event of new Client({ seeds: [process.argv[2]] }).watch({ tile: "t0" })) {
  console.log(event.overlap, OverlapStatus[event.status]);
  if (event.status === OverlapStatus.AGREED && ++agreedCount === 2) {
    await once(process.stdin, "data");
  }
}
'''


def check_events(directory):
    binary, checkout = ARGUMENTS
    topology = build_topology(3, [0, 1], [(0, 1, ["s0"]), (0, 1, ["s0", "s1"])])
    cluster = Cluster(binary, directory, {**topology, "overlaps": topology["overlaps"][:1]}, "--disable-balancing")
    write_cells(8001, "t1", [create_put("s0", "train", 1)])
    wait_until(lambda: call_method(8001, "ReadOverlap", tile="t0", overlap="o0")["status"] == AGREED, 10, "agreement")
    (directory / "watch.mjs").write_text(SOURCE.replace("ENTRY", str(find_typescript_client(checkout))))
    path = directory / "events"
    process = start_process("node", directory / "watch.mjs", f"http://127.0.0.1:{8000 if IS_CONTROL else 8001}", stdin=subprocess.PIPE, stdout=open(path, "w"), bufsize=0)
    wait_until(lambda: path.read_text().count("AGREED") == 2, 10, "two agreed events")
    cluster.apply_topology({**topology, "overlaps": topology["overlaps"][1:]})
    process.stdin.write(b"\n")
    write_cells(8001, "t1", [create_put("s0", "train", 2)])
    time.sleep(8)
    lines = path.read_text().splitlines()
    statuses = dict(map(str.split, lines))
    if process.poll() is not None or "o1" not in statuses:
        raise SetupError(f"the watch did not continue: {lines}")
    return statuses["o0"] == "AGREED", f"8 s and {len(lines) - 2} events after o0 was removed, the last statuses are {statuses}"


run_script(check_events)
