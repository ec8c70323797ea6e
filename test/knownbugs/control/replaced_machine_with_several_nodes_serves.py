#!/usr/bin/env python3
"""Machines of a replaced cluster that run several nodes each acknowledge writes after they start again (P1).

Three machines run three nodes each under 'sheaf machine'. The cluster is saved, killed, and restored on other addresses with
--replace. The earlier machines then start again, on a healthy network and with the same key, while clients write to their addresses.
A node that gets no notice of its own while it listens elects owners and serves.

--control: each machine has one node.
--default-backups: the file has no "backups".
Usage: replaced_machine_with_several_nodes_serves.py SHEAF_BINARY [--control] [--default-backups]"""
import http.client, json, os, shutil, subprocess, sys, tempfile, threading, time

sys.path.append(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from common.calls import CallError, decode_response, send_single_request
from common.script import SetupError, run_script

MACHINE_COUNT = 3


def call_method(address: str, method: str, **request: object) -> dict:
    connection = http.client.HTTPConnection(address, timeout=3)
    return decode_response(*send_single_request(connection, "POST", f"/sheaf.v1.SheafService/{method}", json.dumps(request)))


def create_topology(node_count: int) -> dict:
    """Node nI runs on machine I mod 3 and owns tile tI. The tiles form a corridor."""
    nodes = [{"name": f"n{index}", "machine": f"m{index % MACHINE_COUNT}", "peer_address": f"127.0.0.1:{7000 + index}",
              "client_address": f"127.0.0.1:{8000 + index}"} for index in range(node_count)]
    if "--default-backups" not in sys.argv:
        for index, node in enumerate(nodes):
            node["backups"] = [f"n{index - index % MACHINE_COUNT + (index + step) % MACHINE_COUNT}" for step in (1, 2)]
    return {"format_version": 1, "cluster_id": "repro", "generation": 1, "nodes": nodes, "fields": [{"name": "position", "type": "integer"}],
            "tiles": [{"name": f"t{index}", "node": f"n{index}", "private_strips": [f"depot{index}"]} for index in range(node_count)],
            "overlaps": [{"name": f"o{index}", "tiles": [f"t{index}", f"t{index + 1}"], "strips": [{"name": f"border{index}"}]}
                         for index in range(node_count - 1)]}


def check_replaced_machines(binary: str, is_control: bool) -> tuple[bool, str]:
    directory, processes = tempfile.mkdtemp(prefix="sheaf-repro-"), []

    def run_command(*arguments: str) -> str:
        result = subprocess.run([binary, *arguments], capture_output=True, text=True, cwd=directory, timeout=120)
        if result.returncode:
            raise SetupError(f"{arguments}: {result.stderr}")
        return result.stdout

    def save_topology(name: str, topology: dict) -> dict:
        with open(f"{directory}/{name}.json", "w") as output:
            json.dump(topology, output)
        return topology

    def start_machines(name: str, *flags: str) -> None:
        for machine in (f"m{index}" for index in range(MACHINE_COUNT)):
            with open(f"{directory}/{name}-{machine}.log", "ab") as log:
                command = [binary, "machine", "--topology", f"{name}.json", "--name", machine, "--data-dir", f"{name}-{machine}", *flags]
                environment = os.environ | {"GOMAXPROCS": "2", "XDG_STATE_HOME": f"{directory}/host-{name}-{machine}"}
                processes.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=directory, env=environment))

    def kill_machines() -> None:
        for process in processes:
            process.kill()
            process.wait()
        processes.clear()
        time.sleep(0.3)

    try:
        earlier = save_topology("earlier", create_topology(MACHINE_COUNT * (1 if is_control else 3)))
        start_machines("earlier", "--bootstrap")
        run_command("status", "--wait", "--timeout", "60s", "--topology", "earlier.json")
        identity = json.loads(run_command("status", "--json", "--topology", "earlier.json"))["identity"]
        run_command("snapshot", "save", "snapshot", "--topology", "earlier.json")
        kill_machines()
        restored = json.loads(run_command("snapshot", "topology", "snapshot", "--nodes", "3", "--machines", "3", "--base-port", "9000"))
        save_topology("restored", restored)
        start_machines("restored", "--bootstrap")
        run_command("status", "--wait", "--timeout", "60s", "--topology", "restored.json")
        run_command("snapshot", "restore", "snapshot", "--topology", "restored.json", "--replace", identity)
        time.sleep(2)

        acknowledged, refusing_nodes, started_at = [], set(), time.monotonic()

        def write_until_refused(index: int) -> None:
            while time.monotonic() < started_at + 20:
                write = {"strip": f"depot{index}", "field": "position", "key": f"train-{time.monotonic_ns()}", "value": {"integer": 1}}
                try:
                    call_method(f"127.0.0.1:{8000 + index}", "Write", tile=f"t{index}", writes=[write])
                    acknowledged.append((time.monotonic() - started_at, f"t{index}"))
                except CallError as error:
                    if "has replaced" in str(error):
                        return refusing_nodes.add(index)
                time.sleep(0.01)

        writers = [threading.Thread(target=write_until_refused, args=(index,)) for index in range(len(earlier["nodes"]))]
        start_machines("earlier")
        for writer in writers:
            writer.start()
        for writer in writers:
            writer.join()
        if not acknowledged:
            if len(refusing_nodes) < len(writers):
                raise SetupError(f"only {len(refusing_nodes)} of {len(writers)} nodes have reported the replacement")
            return False, "the replaced cluster has acknowledged no write"
        tiles = sorted({tile for _, tile in acknowledged})
        stored_count = sum(len(call_method(restored["nodes"][0]["client_address"], "ReadTile", tile=tile).get("cells", [])) for tile in tiles)
        return True, (f"the replaced cluster has acknowledged {len(acknowledged)} writes to {tiles}, from {acknowledged[0][0]:.2f} s to "
                      f"{acknowledged[-1][0]:.2f} s after its start; the new cluster has {stored_count} of them")
    finally:
        kill_machines()
        shutil.rmtree(directory, ignore_errors=True)


run_script(check_replaced_machines)
