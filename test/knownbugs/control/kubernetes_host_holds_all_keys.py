"""K291: the Secret that each pod mounts has the keys of all nodes, so the theft of one host reveals them.

The script runs publish.sh with a kubectl that lists the files of each Secret, and runs each exec with a directory for the pod's volume.
A pod's first exec fails, as before its start. Expected: the manifest's Secret has no node's key, and each volume has only its own.
Usage: kubernetes_host_holds_all_keys.py SHEAF
"""
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
KUBECTL_MOCK = """#!/bin/sh
directory=$(dirname "$0")
[ "$2" != secret ] || ls "$6" > "$directory/secret-$4"
[ "$1" = exec ] || exit 0
export KEY_DIRECTORY="$directory/volume-$3"
mkdir "$KEY_DIRECTORY" 2>/dev/null && exit 1
shift 6
exec "$@"
"""


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def check_keys(executable: str, directory: Path) -> tuple[bool, str]:
    topology, credentials = REPOSITORY / "examples/topology.json", directory / "credentials"
    (directory / "kubectl").write_text(KUBECTL_MOCK)
    (directory / "kubectl").chmod(0o755)
    subprocess.run([executable, "credentials", "create", "--topology", topology, "--output-dir", credentials], check=True, stdout=subprocess.DEVNULL)
    subprocess.run([REPOSITORY / "deploy/kubernetes/publish.sh", topology, credentials], check=True,
                   env=os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"})
    secret_names = re.findall(r"secretName: ([\w-]+)", (REPOSITORY / "deploy/kubernetes/sheaf.yaml").read_text())
    keys = [key for name in secret_names for key in (directory / f"secret-{name}").read_text().split() if key.endswith(("peer.key", "tls.key"))]
    wrong_pods = [node.name for node in (credentials / "nodes").iterdir() if read_files(node) != read_files(directory / f"volume-{node.name}")]
    return bool(keys or wrong_pods), f"each pod's host holds the keys {keys}; the volumes of {wrong_pods} differ from their nodes' files"


with tempfile.TemporaryDirectory() as temporary_directory:
    has_bug, result = check_keys(sys.argv[1], Path(temporary_directory))
print(result)
sys.exit(has_bug)
