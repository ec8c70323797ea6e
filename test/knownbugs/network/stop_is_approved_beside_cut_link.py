"""--can-restart and --can-stop approve the stop of an owner whose two backups cannot reach each other.

n3 owns t3, with the backups n4 and n5, which own no tile. The link n4-n5 is cut 6 s before the question.
--control  leaves the link intact.
"""

import signal
import time

from network_cluster import IS_CONTROL, CallError, Cluster, build_topology, build_write, run_script, wait_until


def check_advice():
    overlaps = {f"o{index}": (f"t{index}", f"t{index + 1}", [f"s{index}"]) for index in range(3)}
    cluster = Cluster(build_topology(6, {f"t{index}": index for index in range(4)}, overlaps), has_proxy=True)
    assert wait_until(cluster.is_redundant, 40)
    if not IS_CONTROL:
        cluster.set_links([4], [5], loss_percent=100)
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline:
        cluster.write_cells(3, "t3", [build_write("s2", "key", 1)])
        time.sleep(0.05)
    commands = [("status", "--can-restart", "m3"), ("status", "--can-stop", "m3")]
    results = [cluster.run_command(*command, is_checked=False) for command in commands]
    for command, result in zip(commands, results):
        print(command, result.returncode, (result.stdout + result.stderr).strip().splitlines()[-1])
    if all(result.returncode != 0 for result in results):
        assert not IS_CONTROL, "the stop is refused in a healthy cluster"
        return False, "the stop is refused"
    cluster.stop_node(3, signal.SIGTERM)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for node in (4, 5):
            try:
                cluster.call_method(node, "Write", tile="t3", writes=[build_write("s2", "key", 2)])
                return False, "t3 is writable after the approved stop"
            except CallError as error:
                failure = error
        time.sleep(0.2)
    return True, f"t3 took no write for 20 s after the approved stop: {failure}"


run_script(check_advice)
