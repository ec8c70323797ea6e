"""WA6, TS5: a TypeScript watch of a tile that has no overlap yet fails after 10 s, in a healthy cluster.

usage: python3 typescript_watch_without_overlaps_fails.py SHEAF_BINARY CHECKOUT [--control]
It needs 'npm ci' in CHECKOUT/client/typescript.

The tile's first overlap is added 15 s after the watch began, or after 1 s in the control.
"""

import subprocess
import time

from common import ARGUMENTS, Cluster, IS_CONTROL, build_topology, find_typescript_client, run_script, start_process

SOURCE = '''
import { Client } from "ENTRY";
const events = new Client({ seeds: ["http://127.0.0.1:8000"] }).watch({ tile: "t2" });
console.log(await events.next().then(({ value }) => `event of ${value.overlap}`, (error) => `error ${error.message}`));
process.exit();
'''


def check_watch(directory):
    binary, checkout = ARGUMENTS
    (directory / "watch.mjs").write_text(SOURCE.replace("ENTRY", str(find_typescript_client(checkout))))
    cluster = Cluster(binary, directory, build_topology(3, [0, 1, 0], [(0, 1, ["s0"])]))
    watcher = start_process("node", directory / "watch.mjs", stdout=subprocess.PIPE, text=True)
    time.sleep(1 if IS_CONTROL else 15)
    cluster.apply_topology(build_topology(3, [0, 1, 0], [(0, 1, ["s0"]), (1, 2, ["s1"])]))
    result = watcher.communicate(timeout=30)[0].strip()
    return not result.startswith("event"), f"the watch's first result is: {result}"


run_script(check_watch)
