"""Imitates the kubelets with their exec, the pod network and the DNS of a cluster whose control plane is real."""

import base64
import http.client
import json
import os
import shutil
import socket
import ssl
import struct
import subprocess
import threading
import time
import traceback
from pathlib import Path
from typing import Any

BRIDGE_ADDRESS = "10.244.0.1"
API_PORT = 6443
API_TOKEN = "rehearsal"
NAMESPACE_PATH = "/api/v1/namespaces/default"
Json = dict[str, Any]


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def send_https(host: str, port: int, method: str, path: str, body: Json | None = None, timeout: float = 10) -> tuple[int, str]:
    """Returns the status and the body, or 0 and the connection error. Like a kubelet's probe, it verifies no certificate."""
    connection = http.client.HTTPSConnection(host, port, context=ssl._create_unverified_context(), timeout=timeout)
    headers = {"Content-Type": "application/merge-patch+json" if method == "PATCH" else "application/json"}
    if port == API_PORT:
        headers["Authorization"] = f"Bearer {API_TOKEN}"
    try:
        connection.request(method, path, body and json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def call_api(method: str, path: str, body: Json | None = None) -> Json | None:
    """Returns None unless the call succeeds."""
    status, text = send_https(BRIDGE_ADDRESS, API_PORT, method, path, body)
    return json.loads(text) if 200 <= status < 300 else None


class NameServer:
    """Answers queries of type A from addresses, and any other with no record."""

    def __init__(self) -> None:
        self.addresses: dict[str, str] = {}
        self.is_silent = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((BRIDGE_ADDRESS, 53))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self) -> None:
        while True:
            query, source = self.socket.recvfrom(1500)
            labels, offset = [], 12
            while query[offset]:
                labels.append(query[offset + 1:offset + 1 + query[offset]].decode())
                offset += 1 + query[offset]
            address = self.addresses.get(".".join(labels))
            record = b""
            if address and query[offset + 1:offset + 3] == b"\0\1":
                record = struct.pack("!HHHIH", 0xC00C, 1, 1, 5, 4) + socket.inet_aton(address)
            header = query[:2] + struct.pack("!HHHHH", 0x8180 if address else 0x8183, 1, len(record) > 0, 0, 0)
            if not self.is_silent:
                self.socket.sendto(header + query[12:offset + 5] + record, source)


class EmulatedPod:
    """Runs the containers of one pod in their own network namespace, at a new address. Each has its own root directory."""

    def __init__(self, hosts: "EmulatedHosts", pod: Json, number: int) -> None:
        self.hosts, self.pod, self.name = hosts, pod, pod["metadata"]["name"]
        self.container, self.address = pod["spec"]["containers"][0], f"10.244.0.{number}"
        self.root = hosts.directory / f"pod-{number}"
        self.contents: dict[str, dict[str, bytes]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.is_ready = False
        self.network = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        while os.readlink(f"/proc/{self.network.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        self.prefix = f"nsenter --target {self.network.pid} --net"
        run_shell(f"""ip link add v{number} type veth peer name eth0 netns {self.network.pid}; ip link set v{number} master bridge0 up
            {self.prefix} sh -ec 'ip link set lo up; ip address add {self.address}/24 dev eth0; ip link set eth0 up'""")

    def update_volume(self, volume: Json, directory: Path) -> bool:
        """Replaces the files through the link ..data, as the kubelet does. Returns False while the object is missing."""
        kind, name = ("secrets", volume["secret"]["secretName"]) if "secret" in volume else ("configmaps", volume["configMap"]["name"])
        source = call_api("GET", f"{NAMESPACE_PATH}/{kind}/{name}")
        if source is None:
            return False
        files = {key: base64.b64decode(value) for key, value in source["data" if kind == "secrets" else "binaryData"].items()}
        if files != self.contents.get(volume["name"]):
            self.contents[volume["name"]] = files
            version = directory / f"..{time.time_ns()}"
            version.mkdir()
            for key, content in files.items():
                (version / key).write_bytes(content)
                (version / key).chmod(volume.get("secret", {}).get("defaultMode", 0o644))
                os.chown(version / key, 0, self.pod["spec"]["securityContext"]["fsGroup"])
                if not (directory / key).is_symlink():
                    (directory / key).symlink_to(f"..data/{key}")
            (directory / "..next").symlink_to(version.name)
            (directory / "..next").rename(directory / "..data")
        return True

    def list_environment(self, container: Json) -> dict[str, str]:
        environment = {"PATH": "/opt:/usr/bin:/usr/sbin"}
        for variable in container["env"]:
            source = variable.get("valueFrom", {})
            if "fieldRef" in source:
                environment[variable["name"]] = self.name
            elif "configMapKeyRef" not in source:
                environment[variable["name"]] = variable["value"]
            elif config_map := call_api("GET", f"{NAMESPACE_PATH}/configmaps/{source['configMapKeyRef']['name']}"):
                environment[variable["name"]] = config_map["data"][source["configMapKeyRef"]["key"]]
        return environment

    def start_container(self, container: Json) -> None:
        volumes, context = {volume["name"]: volume for volume in self.pod["spec"]["volumes"]}, self.pod["spec"]["securityContext"]
        root = self.root / container["name"]
        script = f"mkdir -p {root}; cd {root}; mkdir -p usr proc dev opt etc; mount --bind /usr usr; mount --bind /proc proc; mount --bind /dev dev\n"
        script += f"for name in bin lib lib64; do ln -sfT usr/$name $name; done; ln -f {self.hosts.executable} opt/sheaf\n"
        script += "cp /etc/resolv.conf etc/\n"
        for mount in container["volumeMounts"]:
            target, claim = "." + mount["mountPath"], volumes[mount["name"]].get("persistentVolumeClaim")
            source = self.hosts.directory / claim["claimName"] if claim else self.root / "volumes" / mount["name"]
            script += f"mkdir -p {source} {target}; mount --bind {source} {target}\n"
            if not mount.get("readOnly"):
                script += f"chown :{context['fsGroup']} {target}; chmod 2775 {target}\n"
        script += f"exec chroot --userspec {context['runAsUser']}:{context['runAsGroup']} . \"$@\""
        with open(self.hosts.directory / f"{self.name}.log", "ab") as log:
            arguments = [*self.prefix.split(), "unshare", "--mount", "sh", "-ec", script, "sh", *container["command"]]
            self.processes[container["name"]] = subprocess.Popen(arguments, env=self.list_environment(container), stdout=log, stderr=log)
        environment = " ".join(f"{name}={value}" for name, value in self.list_environment(container).items())
        (self.hosts.directory / f"exec-{self.name}-{container['name']}").write_text(
            f"exec env -i {environment} nsenter --target {self.processes[container['name']].pid} --mount --root --wd "
            f"--setuid {context['runAsUser']} --setgid {context['runAsGroup']} \"$@\"")
        self.hosts.name_server.addresses[f"{self.name}.sheaf.default.svc"] = self.address

    def run_probe(self, name: str) -> bool:
        probe = self.container[name]
        port = next(port["containerPort"] for port in self.container["ports"] if port["name"] == probe["httpGet"]["port"])
        return send_https(self.address, port, "GET", probe["httpGet"]["path"], timeout=probe["timeoutSeconds"])[0] == 200

    def synchronize(self, pod: Json) -> None:
        path = f"{NAMESPACE_PATH}/pods/{self.name}"
        if "deletionTimestamp" in pod["metadata"]:
            self.stop(pod["spec"]["terminationGracePeriodSeconds"])
            call_api("DELETE", path, {"gracePeriodSeconds": 0, "preconditions": {"uid": pod["metadata"]["uid"]}})
            return
        has_volumes = True
        for volume in pod["spec"]["volumes"]:
            directory = self.root / "volumes" / volume["name"]
            directory.mkdir(parents=True, exist_ok=True)
            if "secret" in volume or "configMap" in volume:
                has_volumes = self.update_volume(volume, directory) and has_volumes
        for container in pod["spec"]["containers"]:
            process = self.processes.get(container["name"])
            if has_volumes and (process is None or process.poll() is not None):
                self.start_container(container)
        is_ready = has_volumes and self.run_probe("startupProbe") and self.run_probe("livenessProbe") and self.run_probe("readinessProbe")
        if is_ready != self.is_ready:
            self.is_ready = is_ready
            condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime())}
            conditions = [condition, {"type": "PodScheduled", "status": "True"}]
            call_api("PATCH", path + "/status", {"status": {"phase": "Running", "podIP": self.address, "conditions": conditions}})

    def stop(self, timeout: float) -> None:
        for process in self.processes.values():
            process.terminate()
        for process in self.processes.values():
            process.wait(timeout)
        self.network.kill()
        self.network.wait()


class EmulatedHosts:
    """Runs every scheduled pod. The caller has its own network, mount and PID namespaces, whose end removes everything."""

    def __init__(self, directory: Path, executable: str) -> None:
        self.directory, self.executable = directory, shutil.copy(executable, directory / "sheaf")
        # This kubectl imitates 'exec --stdin POD --container NAME -- COMMAND', which needs a kubelet.
        (directory / "kubectl").write_text(f"""#!/bin/sh
            [ "$1" = exec ] || exec {shutil.which("kubectl")} "$@"
            script={directory}/exec-$3-$5; shift 6; exec sh "$script" "$@"\n""")
        (directory / "kubectl").chmod(0o755)
        (directory / "resolv.conf").write_text(f"nameserver {BRIDGE_ADDRESS}\n")
        run_shell(f"""mount --bind {directory}/resolv.conf /etc/resolv.conf; ip link set lo up
            ip link add bridge0 address 02:00:00:00:00:01 type bridge; ip address add {BRIDGE_ADDRESS}/24 dev bridge0; ip link set bridge0 up""")
        self.name_server = NameServer()
        self.pods: dict[str, EmulatedPod] = {}
        threading.Thread(target=self.run, daemon=True).start()

    def run(self) -> None:
        try:
            while True:
                time.sleep(0.3)
                for pod in (call_api("GET", f"{NAMESPACE_PATH}/pods") or {"items": []})["items"]:
                    uid = pod["metadata"]["uid"]
                    if "nodeName" in pod["spec"] and uid not in self.pods:
                        self.pods[uid] = EmulatedPod(self, pod, 10 + len(self.pods))
                    if uid in self.pods:
                        self.pods[uid].synchronize(pod)
        except Exception:
            traceback.print_exc()
            os._exit(2)
