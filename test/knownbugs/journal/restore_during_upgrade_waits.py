#!/usr/bin/env python3
"""K461: a restore of directories during an upgrade leaves tiles without an owner (P13, backup.md).

n0 and n1 run the new release, and n2 the earlier one. All stop, are copied, run on, and are restored from those copies.
Only n0 and n1 draw a new disk ID, so n2 passes for an original beside two lost disks unless its handshake shows the rollback.

--control: n2 has been upgraded too.
--follow-advice: passes if the status names the remedy, and that remedy brings back the backup's values.
--no-restart: the cluster does not run between the backup and the restore, so the hosts' records show no copy.
Usage: restore_during_upgrade_waits.py SHEAF_BINARY EARLIER_BINARY [--control] [--follow-advice] [--no-restart]"""
import shutil

from cluster import (ARGUMENTS, BINARY, IS_CONTROL, Cluster, call_method, create_topology, create_triples, get_values, has_flag, is_acknowledged,
                     run_main, wait_until, write_values)

INDEXES = range(3)


def write_tiles(value: int) -> None:
    for index in INDEXES: assert wait_until(lambda: is_acknowledged(write_values(0, f"t{index}", f"p{index}", train=value)), 5)


def is_backup_served() -> bool:
    return all(get_values(call_method(0, "ReadTile", tile=f"t{index}")) == {"train": 1} for index in INDEXES)


def start_node(cluster: Cluster, index: int, is_upgraded: bool) -> None:
    cluster.binary = BINARY if is_upgraded else ARGUMENTS[1]
    cluster.start_node(index)
    cluster.binary = BINARY


def follow_advice(cluster: Cluster) -> tuple[bool, str]:
    # No tile waits if a node of 6f7d712 wins every election.
    if not wait_until(lambda: "during an upgrade" in cluster.run_command("status", must_succeed=False).stdout or is_backup_served(), 20):
        return True, "the tiles do not serve the backup, and the status does not name a restore during an upgrade"
    cluster.stop_nodes(2)
    cluster.start_node(2)
    if wait_until(is_backup_served, 5): return False, "all tiles serve the backup after the last node's upgrade"
    def accept_loss() -> bool:
        cluster.run_command("cluster", "accept-data-loss", "--all", must_succeed=False)
        return wait_until(is_backup_served, 3)
    is_served = wait_until(accept_loss, 30)
    return not is_served, f"after the upgrade and the acceptance, the tiles {'serve' if is_served else 'do not serve'} the backup"


def main() -> tuple[bool, str]:
    upgraded_indexes = INDEXES if IS_CONTROL else INDEXES[:2]
    tiles = [{"name": f"t{index}", "node": f"n{index}", "private_strips": [f"p{index}"]} for index in INDEXES]
    cluster = Cluster(create_topology(create_triples(3), tiles), binary=ARGUMENTS[1]).bootstrap_nodes()
    for index in upgraded_indexes:
        cluster.stop_nodes(index)
        start_node(cluster, index, True)
        cluster.wait_until_settled()
    write_tiles(1)
    cluster.stop_nodes(*INDEXES)
    for index in INDEXES: shutil.copytree(cluster.get_data_directory(index), f"{cluster.directory}/backup{index}")
    if not has_flag("no-restart"):
        for index in INDEXES: start_node(cluster, index, index in upgraded_indexes)
        cluster.wait_until_settled()
        write_tiles(2)
        cluster.stop_nodes(*INDEXES)
    for index in INDEXES:
        cluster.binary = BINARY if index in upgraded_indexes else ARGUMENTS[1]
        cluster.restore_node(index)
    cluster.binary = BINARY
    if has_flag("follow-advice") and not IS_CONTROL: return follow_advice(cluster)
    if wait_until(is_backup_served, 10): return False, "all tiles serve the backup"
    return True, "10 s after the restore, the tiles do not serve the backup"


run_main(main)
