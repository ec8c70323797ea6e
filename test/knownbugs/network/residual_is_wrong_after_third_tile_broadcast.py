"""The residual of a cut border ignores a third tile's broadcast once the cell has missed one of its own.

On the strip w - a - b, all tiles hold 0, and only the path between the sites of a and b is cut. a writes 1. w then writes
100,000, which reaches both a and b, and a writes 5. The residual of a - b must be 99,995 or absent.
The control leaves out a's write of 1.
"""

import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script

TILE_NODES = {"a": 0, "b": 3, "w": 6}


def check_residual():
    overlaps = {"ab": ("a", "b", ["line"]), "aw": ("a", "w", ["line"])}
    cluster = Cluster(build_topology(9, TILE_NODES, overlaps, group_size=3), ["--repair-delay", "1h"], has_proxy=True)

    def write_value(tile, value):
        cluster.write_cells(TILE_NODES[tile], tile, [build_write("line", "train", value)])
        time.sleep(1.5)

    def read_state():
        first, second = (int(cluster.read_local_cells(TILE_NODES[tile], tile, "line")[0]["value"]["integer"]) for tile in "ab")
        return first, second, cluster.call_method(0, "ReadOverlap", tile="a", overlap="ab").get("residual")

    write_value("a", 0)
    time.sleep(11)  # A digest comparison clears the backlog. A read would set HasReaders, which is another trigger.
    cluster.set_links(range(3), range(3, 6), loss_percent=100)
    time.sleep(1)
    if not IS_CONTROL:
        write_value("a", 1)
    write_value("w", 100000)
    states = [read_state()]
    write_value("a", 5)
    states.append(read_state())
    assert [state[:2] for state in states] == [(100000, 100000), (5, 100000)], states
    has_bug = any(residual not in (None, abs(first - second)) for first, second, residual in states)
    return has_bug, "; ".join(f"a holds {first}, b holds {second}, and the residual is {residual}" for first, second, residual in states)


run_script(check_residual)
