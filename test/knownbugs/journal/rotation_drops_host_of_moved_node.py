#!/usr/bin/env python3
"""A rotation with a file from before "Replace a machine" succeeds, and that node's certificate loses its host (security.md: no failed write; K507).

Clients that verify the host, as curl and Node.js do, then cannot reach the node.

--control: the rotation gets the present file.
Usage: rotation_drops_host_of_moved_node.py SHEAF_BINARY [--control]"""
import socket
import ssl
import subprocess
import time

from cluster import BINARY, IS_CONTROL, Cluster, create_node, create_topology, run_main, wait_until

NEW_HOST = "10.9.0.9"


def create_host_node(index: int, host: str) -> dict:
    subprocess.run(["ip", "address", "add", f"{host}/32", "dev", "lo"], check=True)
    return create_node(index) | {"peer_address": f"{host}:{7000 + index}", "client_address": f"{host}:{8000 + index}"}


def run_sheaf(*arguments: str, must_succeed: bool = True) -> subprocess.CompletedProcess:
    result = subprocess.run([BINARY, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0 or not must_succeed, f"{arguments}: {result.stdout}"
    return result


def find_tls_error(credentials: str) -> str:
    try:
        with socket.create_connection((NEW_HOST, 8002), timeout=3) as connection:
            ssl.create_default_context(cafile=f"{credentials}/ca.crt").wrap_socket(connection, server_hostname=NEW_HOST).close()
    except OSError as error:
        return str(error)
    return ""


def main() -> tuple[bool, str]:
    nodes, tiles = [create_host_node(index, f"10.9.0.{index + 1}") for index in range(3)], [{"name": "west", "node": "n2", "private_strips": ["yard"]}]
    cluster = Cluster(create_topology(nodes, tiles))
    credentials = f"{cluster.directory}/credentials"
    cluster.flags = ("--credentials", credentials)
    run_sheaf("credentials", "create", "--topology", cluster.path, "--output-dir", credentials)
    for index in range(3): cluster.start_node(index, "--bootstrap")
    time.sleep(1)
    run_sheaf("status", "--wait", "--topology", cluster.path, *cluster.flags)
    present_path = cluster.save_topology(create_topology([*nodes[:2], create_host_node(2, NEW_HOST)], tiles, generation=2))
    cluster.wipe_node(2)
    time.sleep(1)
    run_sheaf("topology", "apply", present_path, "--topology", cluster.path, *cluster.flags)
    run_sheaf("credentials", "create", "--topology", present_path, "--output-dir", credentials)
    cluster.start_node(2, path=present_path)
    assert wait_until(lambda: not find_tls_error(credentials), 10), find_tls_error(credentials)
    run_sheaf("status", "--wait", "--topology", present_path, *cluster.flags)
    for step in ("prepare", "switch", "finish"):
        result = run_sheaf("credentials", "rotate", step, "--topology", present_path if IS_CONTROL else cluster.path, *cluster.flags, must_succeed=IS_CONTROL)
        if result.returncode != 0: break
    time.sleep(6)
    error = find_tls_error(credentials)
    return bool(error), f"'rotate {step}' exited with {result.returncode}, and TLS with n2 gives: {error or 'no error'}"


run_main(main)
