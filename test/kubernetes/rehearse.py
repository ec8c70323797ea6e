#!/usr/bin/env python3
"""Runs the steps of docs/operate/kubernetes.md under a checked load, against a real control plane and emulated hosts.

Usage, as root: test/kubernetes/rehearse.py STATIC_SHEAF_EXECUTABLE
It needs etcd, kube-apiserver, kube-scheduler, kube-controller-manager, kubectl, openssl and jq on PATH, and takes about 3 minutes.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from emulated_hosts import API_PORT, API_TOKEN, BRIDGE_ADDRESS, NAMESPACE_PATH, EmulatedHosts, call_api, send_https

REPOSITORY = Path(__file__).resolve().parents[2]
HOST_COUNT = 9
CLIENT_FLAGS = "--topology placed.json --credentials credentials"


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.1)


def run_script(script: str) -> str:
    result = subprocess.run(["sh", "-ec", script], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=240)
    assert result.returncode == 0, f"{script}\nexited with status {result.returncode}:\n{result.stdout}"
    return result.stdout


def start_program(command_line: str) -> None:
    with open(command_line.split()[0] + ".log", "w") as log:
        subprocess.Popen(command_line.split(), stdout=log, stderr=log)


def start_control_plane() -> None:
    Path("tokens.csv").write_text(f"{API_TOKEN},admin,1,system:masters\n")
    run_script(f"""openssl genrsa -out account.key 2048
        kubectl config set-cluster local --server https://{BRIDGE_ADDRESS}:{API_PORT} --insecure-skip-tls-verify
        kubectl config set-credentials admin --token {API_TOKEN}
        kubectl config set-context local --cluster local --user admin; kubectl config use-context local""")
    start_program("etcd --data-dir etcd")
    start_program(f"""kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certificates --token-auth-file tokens.csv
        --advertise-address {BRIDGE_ADDRESS} --secure-port {API_PORT} --service-account-issuer local --service-account-key-file account.key
        --service-account-signing-key-file account.key --disable-admission-plugins TaintNodesByCondition""")
    wait_until("the API server answers", lambda: call_api("GET", NAMESPACE_PATH))
    start_program("kube-scheduler --kubeconfig kubeconfig --leader-elect=false --secure-port 0")
    start_program("""kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --secure-port 0
        --controllers statefulset,disruption,persistentvolume-binder,serviceaccount""")
    run_script("kubectl label namespace default pod-security.kubernetes.io/enforce=restricted")


def register_hosts() -> None:
    assert call_api("POST", "/apis/storage.k8s.io/v1/storageclasses", {
        "metadata": {"name": "zonal", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}},
        "provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"})
    for index in range(HOST_COUNT):
        name, zone, resources = f"host-{index}", f"zone-{index % 3}", {"cpu": "8", "memory": "32Gi", "pods": "10"}
        labels = {"kubernetes.io/hostname": name, "topology.kubernetes.io/zone": zone}
        assert call_api("POST", "/api/v1/nodes", {"metadata": {"name": name, "labels": labels}, "status": {"capacity": resources}})
        term = {"matchExpressions": [{"key": "topology.kubernetes.io/zone", "operator": "In", "values": [zone]}]}
        assert call_api("POST", "/api/v1/persistentvolumes", {"metadata": {"name": f"volume-{index}"}, "spec": {
            "storageClassName": "zonal", "capacity": {"storage": "20Gi"}, "accessModes": ["ReadWriteOnce"], "local": {"path": "/unused"},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [term]}}}})


def check_sites(expected_count: int) -> None:
    """Compares the running cluster's sites with the zones in which its pods are now."""
    run_script(f"sheaf status --wait --can-stop zone-0 --timeout 2m {CLIENT_FLAGS}")
    actual = {node["name"]: node["site"] for node in json.loads(run_script(f"sheaf topology get {CLIENT_FLAGS}"))["nodes"]}
    pods = json.loads(run_script("kubectl get pod --output json"))["items"]
    expected = {pod["metadata"]["name"]: f"zone-{int(pod['spec']['nodeName'][-1]) % 3}" for pod in pods}
    assert actual == expected and len(actual) == expected_count, f"the sites are {actual}, expected {expected}"


def evict_pod(name: str) -> int:
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
    return send_https(BRIDGE_ADDRESS, API_PORT, "POST", f"{NAMESPACE_PATH}/pods/{name}/eviction", eviction)[0]


def check_evictions() -> None:
    wait_until("the budget admits an eviction", lambda: evict_pod("sheaf-0") == 201)
    assert evict_pod("sheaf-1") == 429, "the budget has admitted a second eviction"
    wait_until("the budget admits the next eviction", lambda: evict_pod("sheaf-1") == 201)
    wait_until("the budget admits the next eviction", lambda: evict_pod("sheaf-2") == 201)


def run_under_load(description: str, action: Callable[[], object]) -> None:
    """Repeats a short benchmark, which checks every value and fails no write, for as long as action takes."""
    script = f"while [ ! -e stop ]; do sheaf bench --warmup 0s --duration 20s --keys-per-strip 4 --floor-rate 0 {CLIENT_FLAGS}; done"
    with open("bench.log", "w") as log:
        load = subprocess.Popen(["sh", "-ec", script], stdout=log, stderr=log)
    time.sleep(2)
    start_time = time.monotonic()
    action()
    duration = time.monotonic() - start_time
    Path("stop").touch()
    exit_status, output = load.wait(), Path("bench.log").read_text()
    Path("stop").unlink()
    results = [line.strip() for line in output.splitlines() if re.search(r"refused, \d+ unknown|violations", line)]
    print(f"{description}: {duration:.0f} s", *results, sep="\n  ", flush=True)
    assert exit_status == 0 and results, output


def check_dns_outage(hosts: EmulatedHosts) -> None:
    """Each node must forward a read to every other, with no connection open and no name server."""
    time.sleep(35)
    hosts.name_server.is_silent = True
    for name, address in hosts.name_server.addresses.items():
        status = json.loads(run_script(f"sheaf status --json --address {address}:7001 --credentials credentials"))
        assert not status.get("unreachableNodes"), f"{name} does not reach {status['unreachableNodes']} while DNS is silent"
    hosts.name_server.is_silent = False
    print("DNS outage: every node reaches every other", flush=True)


def rehearse(directory: Path, executable: str) -> None:
    os.chdir(directory)
    directory.chmod(0o755)
    os.environ.update(KUBECONFIG=str(directory / "kubeconfig"), HOME=str(directory), PATH=f"{directory}:{os.environ['PATH']}")
    os.symlink(REPOSITORY / "deploy", "deploy")
    hosts = EmulatedHosts(directory, executable)
    start_control_plane()
    register_hosts()
    creation, growth = re.findall(r"```sh\n(.*?)```", (REPOSITORY / "docs/operate/kubernetes.md").read_text(), re.DOTALL)
    run_script("sheaf topology generate --tiles 24 --nodes 6 > city.json\n" + creation)
    check_sites(6)
    run_under_load("rollout", lambda: run_script("kubectl rollout restart statefulset sheaf; kubectl rollout status statefulset sheaf"))
    run_under_load("evictions", check_evictions)
    check_sites(6)
    run_under_load("rotation", lambda: run_script(f"""for step in prepare switch finish; do
        sheaf credentials rotate $step {CLIENT_FLAGS}; deploy/kubernetes/publish.sh placed.json credentials; sleep 3; done"""))
    check_dns_outage(hosts)
    run_script("kubectl scale statefulset sheaf --replicas 9\n" + growth + "kubectl rollout status statefulset sheaf")
    check_sites(9)
    run_script("kubectl delete pod --all; kubectl rollout status statefulset sheaf")
    check_sites(9)
    print("growth to 9 pods and a restart of all: the sites are the zones")


def main() -> None:
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv])
    directory, executable = Path(tempfile.mkdtemp(prefix="sheaf-kubernetes-")), os.path.abspath(sys.argv[1])
    print(f"the logs are in {directory}; delete it afterwards", flush=True)
    rehearse(directory, executable)


if __name__ == "__main__":
    main()
