"""A claim of the TypeScript client on a strip that its tile lacks has no effect, but its outcome is "unknown", not "refused".

It needs 'npm ci' in client/typescript. With --control the write is to a field that is not exclusive.
"""

import os
import subprocess
import sys

from network_cluster import CLIENT_PORT, IS_CONTROL, Cluster, build_topology, run_script, wait_until

sys.path.append(os.path.join(os.path.dirname(__file__), os.pardir))
from common.typescript import bundle_program

FIELDS = [{"name": "holder", "type": "text", "exclusive": True}, {"name": "note", "type": "text"}]
SOURCE = """
import { Client, WriteFailure, createPut } from "./src/index.ts";

const [seed, field] = process.argv.slice(2);
const client = new Client({ seeds: [seed] });
await client.write("a", [createPut("border", field, "block", "train-7")]);
await client.write("a", [createPut("misspelled", field, "block", "train-7")]).catch((failure: WriteFailure) => console.log(failure.outcome, failure.message));
process.exit();
"""


def check_outcome() -> tuple[bool, str]:
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["border"])}, FIELDS))
    assert wait_until(cluster.is_redundant, 30)
    program = f"{cluster.directory}/claim.mjs"
    bundle_program(SOURCE, program)
    output = subprocess.check_output(["node", program, f"http://127.0.0.1:{CLIENT_PORT}", "note" if IS_CONTROL else "holder"], text=True, timeout=60).strip()
    assert "not_found" in output, output
    outcome, message = output.split(" ", 1)
    return outcome != "refused", f"the outcome is {outcome!r}: {message}"


run_script(check_outcome)
