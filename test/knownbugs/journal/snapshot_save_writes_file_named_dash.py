#!/usr/bin/env python3
"""`sheaf snapshot save -` exits with status 0 and leaves a file named "-", so a pipe gets the summary instead of the snapshot.

--control: the file is named city.snapshot.
Usage: snapshot_save_writes_file_named_dash.py SHEAF_BINARY [--control]"""
import os

from cluster import IS_CONTROL, Cluster, create_directory, create_topology, create_triples, run_main


def main() -> tuple[bool, str]:
    cluster = Cluster(create_topology(create_triples(3), [{"name": "east", "node": "n0"}])).bootstrap_nodes()
    os.chdir(create_directory())
    cluster.run_command("snapshot", "save", "city.snapshot")
    if not IS_CONTROL:
        cluster.run_command("snapshot", "save", "-", must_succeed=False)
    return os.path.exists("-"), f"the working directory has {sorted(os.listdir())}"


run_main(main)
