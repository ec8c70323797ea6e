"""K291: the Secret that each pod mounts has the keys of all nodes, so the theft of one host reveals them.

The script runs publish.sh with a kubectl that lists the files of each Secret, and looks for the manifest's Secret among them.
Usage: kubernetes_host_holds_all_keys.py SHEAF
"""
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[3]
KUBECTL_MOCK = '#!/bin/sh\n[ "$2" != secret ] || ls "$6" > "$(dirname "$0")/secret-$4"\n'


def list_mounted_keys(executable: str, directory: Path) -> list[str]:
    topology, credentials = REPOSITORY / "examples/topology.json", directory / "credentials"
    (directory / "kubectl").write_text(KUBECTL_MOCK)
    (directory / "kubectl").chmod(0o755)
    subprocess.run([executable, "credentials", "create", "--topology", topology, "--output-dir", credentials], check=True, stdout=subprocess.DEVNULL)
    subprocess.run([REPOSITORY / "deploy/kubernetes/publish.sh", topology, credentials], check=True,
                   env=os.environ | {"PATH": f"{directory}:{os.environ['PATH']}"})
    secret_names = re.findall(r"secretName: ([\w-]+)", (REPOSITORY / "deploy/kubernetes/sheaf.yaml").read_text())
    return [key for name in secret_names for key in (directory / f"secret-{name}").read_text().split() if key.endswith("peer.key")]


with tempfile.TemporaryDirectory() as temporary_directory:
    keys = list_mounted_keys(sys.argv[1], Path(temporary_directory))
print(f"each pod's host holds the keys {keys}")
sys.exit(len(keys) > 1)
