"""Checks an upgrade of three nodes, some of which have started on wrong directories."""
from cluster_harness import CallError, report_result


def check_correction(cluster, affected_nodes, expected):
    """Restores the copies "own" of affected_nodes, and exits with a fault if a tile lacks an acknowledged key before or after that."""
    later_values = {"later": 1}

    def count_missing_keys(index, values):
        return len(values.items() - cluster.read_values(f"t{index}", f"p{index}").items())

    missing_count, written_indexes = 0, []
    for index in range(3):
        try:
            missing_count += count_missing_keys(index, expected)
            cluster.write_values(f"t{index}", f"p{index}", later_values)
            written_indexes.append(index)
        except CallError:
            pass  # A tile that waits loses nothing.

    cluster.stop_nodes()
    for node in affected_nodes:
        cluster.restore_directory(node, "own")
    cluster.start_nodes()
    if cluster.run_command("status", "--wait", "--timeout", "10s")[0]:
        # n0 alone has a cluster state now, so n1 and n2 refuse it.
        cluster.stop_node("n0")
        cluster.wipe_directory("n0")
        cluster.start_node("n0")
        cluster.wait_until_settled()
    lost_count = sum(count_missing_keys(index, expected | (later_values if index in written_indexes else {})) for index in range(3))
    report_result(missing_count + lost_count > 0, f"reads lacked {missing_count} of {3 * len(expected)} acknowledged keys; "
                  f"{len(written_indexes)} further writes were acknowledged, and {lost_count} writes are lost after the correction")
