#!/usr/bin/env python3
"""A node that starts while no peer's host name resolves forwards no call, although the network and the peers work (P8).

The nodes get a hosts file of their own in a private mount namespace, and a name server that does not run.

--separate-names: each node has another host name for its clients than for its peers.
--silent: the name server runs, and never answers.
--control: the names still resolve.
Usage: start_during_dns_outage.py SHEAF_BINARY [--separate-names] [--silent] [--control]"""
import ctypes
import http.client
import json
import socket
import ssl
import subprocess
from pathlib import Path

from cluster import BINARY, IS_CONTROL, Cluster, create_directory, create_node, create_topology, describe_response, has_flag, is_acknowledged, run_main, wait_until

CLONE_NEWNS = 0x20000


def write_value(index: int, credentials: Path) -> dict:
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    connection = http.client.HTTPSConnection(f"n{index}.test", 8000 + index, timeout=6, context=context)
    body = {"tile": "east", "writes": [{"strip": "yard", "field": "position", "key": "train", "value": {"integer": 1}}]}
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {(credentials / 'write.token').read_text().strip()}"}
    try:
        connection.request("POST", "/sheaf.v1.SheafService/Write", json.dumps(body), headers)
        return json.loads(connection.getresponse().read())
    except (OSError, http.client.HTTPException) as error:
        return {"code": "transport", "message": str(error)}
    finally:
        connection.close()


def main() -> tuple[bool, str]:
    directory = Path(create_directory())
    hosts, resolver, credentials = directory / "hosts", directory / "resolv.conf", directory / "credentials"
    records = [f"192.0.2.{index + 1} n{index}.test peer{index}.test\n" for index in range(3)]
    hosts.write_text("".join(records))
    resolver.write_text("nameserver 127.0.0.1\n")
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "no mount namespace"
    for arguments in (["--make-rprivate", "/"], ["--bind", hosts, "/etc/hosts"], ["--bind", resolver, "/etc/resolv.conf"]):
        subprocess.run(["mount", *arguments], check=True)
    subprocess.run(["ip", "address", "add", "192.0.2.1/24", "dev", "lo"], check=True)
    prefix = "peer" if has_flag("separate-names") else "n"
    nodes = [create_node(index) | {"peer_address": f"{prefix}{index}.test:{7000 + index}", "client_address": f"n{index}.test:{8000 + index}"} for index in range(3)]
    topology = create_topology(nodes, [{"name": "east", "node": "n1", "private_strips": ["yard"]}])
    cluster = Cluster(topology, "--credentials", str(credentials), "--disable-balancing", "--failure-timeout", "1s")
    subprocess.run([BINARY, "credentials", "create", "--topology", cluster.path, "--output-dir", credentials], check=True, capture_output=True)
    for index in range(3):
        cluster.start_node(index, "--bootstrap")
    subprocess.run([BINARY, "status", "--wait", "--timeout", "45s", "--topology", cluster.path, "--credentials", credentials], check=True, capture_output=True)
    cluster.stop_nodes(0)
    hosts.write_text("".join(records if IS_CONTROL else records[:1]))
    name_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    if has_flag("silent"):
        name_server.bind(("127.0.0.1", 53))
    cluster.start_node(0)
    timeout_s = 30 if has_flag("silent") else 10  # A lookup at a silent name server fails after 10 s.
    if wait_until(lambda: is_acknowledged(write_value(0, credentials)), timeout_s):
        return False, "the restarted node forwards a write"
    response = describe_response(write_value(0, credentials))
    hosts.write_text("".join(records))
    assert wait_until(lambda: is_acknowledged(write_value(0, credentials)), 20), "the node does not recover after the outage"
    return True, f"{timeout_s} s after the start, a write through the node gives {response}"


run_main(main)
