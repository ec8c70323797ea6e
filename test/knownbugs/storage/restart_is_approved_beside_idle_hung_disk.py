"""P8: --can-restart approves a restart beside a disk that hung while no write was in progress, and the restart stops the tiles.

n2's disk hangs 10 s before the question. n1 is then restarted with its disk.
--control  the disk does not hang.
"""

import signal
import time

from disk_cluster import CallError, Cluster, SetupError, build_topology, build_write, run_script


def check_advice(binary, is_control):
    with Cluster(binary, build_topology(3, [0, 1, 2]), ["--disable-balancing"]) as cluster:
        disk = cluster.mount_volatile_disk("n2", 64 << 20)
        cluster.bootstrap_nodes()
        time.sleep(3)
        if not is_control:
            disk.send_command("pause")
        time.sleep(10)
        result = cluster.run_cli("status", "--can-restart", "m1")
        print(result.stdout + result.stderr)
        if result.returncode != 0:
            if is_control:
                raise SetupError("the restart is refused in a healthy cluster")
            return False, "the restart is refused"
        cluster.stop_node("n1", signal.SIGTERM)
        cluster.start_node("n1")
        began_at = time.monotonic()
        while time.monotonic() - began_at < 30:
            try:
                cluster.call_method("n0", "Write", tile="t0", writes=[build_write("p0", "key", 2)])
                return False, f"t0 took a write {time.monotonic() - began_at:.1f} s after the approved restart"
            except CallError as error:
                failure = error
                time.sleep(0.1)
        print(cluster.run_cli("status").stdout)
        return True, f"t0 took no write for 30 s after the approved restart, although n0 and n1 run with intact disks: {failure}"


run_script(check_advice)
