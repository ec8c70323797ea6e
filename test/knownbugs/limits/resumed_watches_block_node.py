"""Watches that resume with changes are neither paced nor given a shared list, and take the tile from its new owner.

The owner of t0 restarts and gets its tile back. A client writes 4,000 keys in the new epoch, and 1,000 watches then resume there from the
digest before that write, with resumeWithChanges, as the Go client does. The tile must stay with its owner, and no write may fail.
The control omits resumeWithChanges, so each watch gets a snapshot of the same 4,000 cells.
"""

import json
import struct
import threading
import time

from cluster import (KIND_WATCH, SERVICE, Cluster, build_topology, build_write, encode_envelope, encode_field, encode_frame,
                     run_script, wait_until)

WATCHER_COUNT, KEY_COUNT = 1000, 4000


def drain_socket(connection):
    try:
        while connection.recv(1 << 20):
            pass
    except OSError:
        pass


def read_digest(cluster):
    connection = cluster.open_connection("n0")
    connection.request("POST", SERVICE + "Watch", encode_envelope(b'{"tile":"t0"}'), {"Content-Type": "application/connect+json"})
    response = connection.getresponse()
    _, size = struct.unpack(">BI", response.read(5))
    digest = int(json.loads(response.read(size))["events"][-1]["digest"])
    connection.close()
    return digest


def probe_owner(cluster, node):
    """Writes one key, and returns the name and the epoch of the owner, or None if the write fails."""
    body = json.dumps({"tile": "t0", "writes": [build_write("p0", "probe", 1)]})
    response, _ = cluster.send_request(node, "POST", SERVICE + "Write", body)
    names = {address: name for name, address in cluster.addresses.items()}
    return (names[response.getheader("Sheaf-Owner")], response.getheader("Sheaf-Epoch")) if response.status == 200 else None


def check_resumption(binary, is_control):
    with Cluster(binary, build_topology(), environment={"GOMAXPROCS": "2", "GOMEMLIMIT": "256MiB"}) as cluster:
        cluster.commit_writes("n0", "t0", [build_write("s", f"train-{index}", 0) for index in range(KEY_COUNT)])
        digest = read_digest(cluster)
        cluster.kill_node("n0")
        time.sleep(1)
        cluster.start_node("n0")
        wait_until(lambda: (probe_owner(cluster, "n1") or [None])[0] == "n0", 20, "the return of t0 to n0")
        cluster.wait_until_redundant()
        cluster.commit_writes("n1", "t0", [build_write("s", f"train-{index}", 1) for index in range(KEY_COUNT)])
        owner = probe_owner(cluster, "n1")
        request = encode_field(1, "t0") + encode_field(5, encode_field(1, "o") + b"\x11" + struct.pack("<Q", digest)) + encode_field(6, int(not is_control))
        for _ in range(10):
            connection = cluster.open_multiplexed_socket(owner[0])
            connection.sendall(b"".join(encode_frame(KIND_WATCH, index, request) for index in range(WATCHER_COUNT // 10)))
            threading.Thread(target=drain_socket, args=(connection,), daemon=True).start()
        worst_s, outcomes, deadline = 0, [], time.monotonic() + 6
        while (start := time.monotonic()) < deadline:
            outcomes.append(probe_owner(cluster, owner[0]))
            worst_s = max(worst_s, time.monotonic() - start)
            time.sleep(0.01)
    later_owners = set(outcomes) - {None, owner}
    return None in outcomes or bool(later_owners), (
        f"the owner and epoch were {owner}, and later {sorted(later_owners)}; {outcomes.count(None)} writes failed, and the slowest took {worst_s:.2f} s")


run_script(check_resumption)
