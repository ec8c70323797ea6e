"""Runs tiles that share the strip "line", and controls which of them reach each other. n9 to n11 own no tile and are never cut off."""
import itertools, time
from cluster import Cluster, call_method, create_overlap, create_topology, create_triples, partition_pairs, wait_until

class LinkedTiles(Cluster):
    """owners maps each one-character tile name to its node's index. An overlap or link is a string of two tile names."""
    def __init__(self, owners, overlaps, purge_delay_s):
        self.owners = owners
        super().__init__(self.create_file(1, overlaps), "--disable-balancing", "--purge-delay", f"{purge_delay_s}s")
        self.command_node = 11
        self.bootstrap_nodes()

    def get_group(self, tile): return [self.owners[tile] // 3 * 3 + offset for offset in range(3)]

    def create_file(self, generation, overlaps):
        tiles = [{"name": name, "node": f"n{index}", "private_strips": [f"{name}-private"]} for name, index in self.owners.items()]
        return create_topology(create_triples(max(self.owners.values()) // 3 * 3 + 3), tiles, [create_overlap(*pair, "line") for pair in overlaps], generation)

    def connect_tiles(self, links, duration_s=0):
        """Cuts all pairs of tiles except links and those in one group. Then sleeps for duration_s."""
        connected = [{*self.get_group(first), *self.get_group(second)} for first, second in links]
        pairs = itertools.combinations(map(self.get_group, self.owners), 2)
        partition_pairs([(first, second) for first, second in pairs if first != second and {*first, *second} not in connected])
        time.sleep(duration_s)

    def call_tile(self, tile, method, **body):
        response = wait_until(lambda: "code" not in (attempt := call_method(self.owners[tile], method, tile=tile, **body)) and attempt, 20)
        assert response, f"{method} of tile {tile} failed for 20 s"
        return response

    def write_key(self, tile, key, **content): return self.call_tile(tile, "Write", writes=[{"strip": "line", "field": "position", "key": key, **content}])

    def restart_owner(self, tile):
        self.kill_nodes(self.owners[tile])
        self.start_node(self.owners[tile])
        time.sleep(4)
