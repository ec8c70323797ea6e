"""F1: a reading whose observedAtMs is 5 minutes ahead makes its key refuse a correctly dated one.

With --control the first reading has the right time.
"""

import time

from network_cluster import IS_CONTROL, CallError, Cluster, build_topology, build_write, run_script, wait_until


def check_reading() -> tuple[bool, str]:
    cluster = Cluster(build_topology(3, {"a": 0, "b": 1}, {"ab": ("a", "b", ["border"])}))
    assert wait_until(cluster.is_redundant, 30)

    def write_reading(value: str, lead_ms: int) -> str:
        try:
            cluster.write_cells(0, "a", [build_write("border", "block", value) | {"observedAtMs": int(time.time() * 1000) + lead_ms}])
        except CallError as error:
            assert error.code == "failed_precondition", error
            return "refused"
        return "acknowledged"

    first, second = write_reading("free", 0 if IS_CONTROL else 300_000), write_reading("occupied", 0)
    return second == "refused", f"the first reading was {first}, and the correctly dated one {second}"


run_script(check_reading)
