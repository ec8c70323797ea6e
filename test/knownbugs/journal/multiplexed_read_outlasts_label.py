#!/usr/bin/env python3
"""A read on a multiplexed connection returns values that were written after its tile had left the token's scope.

The read waits for an unreachable neighbour. Meanwhile an apply removes the label of the tile, and another client writes a value.
A multiplexed call, as of the Go client and `sheaf get`, must be checked again before its response, like a unary one.

--control: the read is a unary JSON call.
Usage: multiplexed_read_outlasts_label.py SHEAF_BINARY [--control]"""
import http.client
import json
import os
import shutil
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BINARY, IS_CONTROL, Cluster, create_overlap, create_topology, create_triples, get_address, run_main

READ_TIMEOUT_S = 15
LATE_KEY = "written-after-label-removal"


def create_generation(generation: int, label: str) -> dict:
    tiles = [{"name": "west", "node": "n3", "labels": {"line": label}, "private_strips": ["depot"]}, {"name": "east", "node": "n0"}]
    return create_topology(create_triples(6), tiles, [create_overlap("west", "east", "border")], generation)


def read_multiplexed(directory: str, timeout_s: int) -> str:
    command = [BINARY, "get", "west", "--timeout", f"{timeout_s}s", "--credentials", directory, "--address", get_address(3)]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout


def read_unary(directory: str, timeout_s: int) -> str:
    connection = http.client.HTTPSConnection("127.0.0.1", 8003, context=ssl.create_default_context(cafile=f"{directory}/ca.crt"))
    headers = {"Content-Type": "application/json", "Authorization": "Bearer " + open(f"{directory}/read.token").read().strip()}
    connection.request("POST", "/sheaf.v1.SheafService/ReadTile", json.dumps({"tile": "west", "timeoutMs": 1000 * timeout_s}), headers)
    return connection.getresponse().read().decode()


def main() -> tuple[bool, str]:
    cluster = Cluster(create_generation(1, "red"))
    credentials, limited = f"{cluster.directory}/credentials", f"{cluster.directory}/limited"
    subprocess.run([BINARY, "credentials", "create", "--topology", cluster.path, "--output-dir", credentials], check=True, capture_output=True)
    os.environ["SHEAF_CREDENTIALS"] = credentials
    cluster.command_node = 3
    cluster.bootstrap_nodes()
    os.mkdir(limited)
    shutil.copy(f"{credentials}/ca.crt", limited)
    with open(f"{limited}/read.token", "w") as file:
        subprocess.run([BINARY, "token", "create", "red-line", "--role", "read", "--label", "line=red"], stdout=file, check=True)
    cluster.run_command("put", "west", "border", "position", "first", "1")
    read_tile = read_unary if IS_CONTROL else read_multiplexed
    assert "first" in read_tile(limited, 1), "the token cannot read its tile"

    cluster.kill_nodes(0, 1)
    time.sleep(1)
    with ThreadPoolExecutor() as executor:
        pending = executor.submit(read_tile, limited, READ_TIMEOUT_S)
        time.sleep(1)
        cluster.apply_topology(create_generation(2, "blue"))
        assert "does not apply" in (refusal := read_tile(limited, 1)), f"a new read is not refused: {refusal}"
        refusal_time = time.monotonic()
        time.sleep(6)
        for strip in ("border", "depot"):
            cluster.run_command("put", "west", strip, "position", LATE_KEY, "2")
        output = pending.result()
    return LATE_KEY in output, f"{time.monotonic() - refusal_time:.0f} s after new reads were refused, the open read returned:\n{output.strip()}"


run_main(main)
