#!/usr/bin/env python3
"""One key is written once at each of 800 tiles in turn, as a train that travels along a line.
Expected: later writes to it cost less than 2.5 times the CPU of writes to a key with one writer."""
import atexit, http.client, json, os, shutil, signal, socket, subprocess, sys, tempfile, threading, time, resource

BINARY = os.path.abspath(sys.argv[1])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def encode_varint(value):
    value &= (1 << 64) - 1
    output = bytearray()
    while value > 127:
        output.append(value & 127 | 128)
        value >>= 7
    output.append(value)
    return bytes(output)


def encode_field(number, value):
    """Encodes one protobuf field: int as a varint, str or bytes as length-delimited."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    if isinstance(value, str):
        value = value.encode()
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_write(strip, field, key, value):
    """Encodes WriteRequest.writes; value None is a delete."""
    body = encode_field(5, 1) if value is None else encode_field(4, encode_field(1 if isinstance(value, int) else 3, value))
    return encode_field(2, encode_field(1, strip) + encode_field(2, field) + encode_field(3, key) + body)


def find_free_ports(count):
    """Returns the first of count consecutive free ports in 11000-11999."""
    for attempt in range(20):
        base_port = 11000 + (os.getpid() + attempt) % 20 * 50
        try:
            for port in range(base_port, base_port + count):
                for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(socket.AF_INET, socket_type) as probe:
                        probe.bind(("127.0.0.1", port))
            return base_port
        except OSError:
            continue
    raise RuntimeError(f"no {count} consecutive free ports in 11000-11999")


class Cluster:
    """Node nI on machine mI owns tile tI. Overlap oI joins tI and tI+1 with the strips bI and line."""

    def __init__(self, node_count=3, edit_topology=None, node_flags=(), is_started=True):
        self.directory = tempfile.mkdtemp(prefix="sheaf-stress-", dir=os.environ.get("TMPDIR"))
        self.base_port, self.node_count, self.node_flags = find_free_ports(2 * node_count), node_count, list(node_flags)
        self.processes, self.connections = {}, threading.local()
        atexit.register(self.close)
        topology = {
            "format_version": 1, "cluster_id": "stress", "generation": 1,
            "nodes": [{"name": f"n{i}", "machine": f"m{i}", "peer_address": f"127.0.0.1:{self.base_port + 2 * i}",
                       "client_address": f"127.0.0.1:{self.get_port(i)}",
                       "backups": [f"n{(i + 1) % node_count}", f"n{(i + 2) % node_count}"]} for i in range(node_count)],
            "fields": [{"name": "position", "type": "integer"}, {"name": "note", "type": "text"}],
            "tiles": [{"name": f"t{i}", "node": f"n{i}", "private_strips": [f"p{i}"]} for i in range(node_count)],
            "overlaps": [{"name": f"o{i}", "tiles": [f"t{i}", f"t{i + 1}"], "strips": [{"name": f"b{i}"}, {"name": "line"}]}
                         for i in range(node_count - 1)]}
        if edit_topology:
            edit_topology(topology)
        self.topology_path = f"{self.directory}/topology.json"
        with open(self.topology_path, "w") as output:
            json.dump(topology, output)
        if is_started:
            self.bootstrap_nodes()

    def bootstrap_nodes(self):
        for index in range(self.node_count):
            self.start_node(index, "--bootstrap")
        for index in range(self.node_count):
            assert self.wait_until_ready(index, 20) is not None, f"n{index} is not ready after 20 s"

    def get_port(self, index):
        return self.base_port + 2 * index + 1

    def start_node(self, index, *flags):
        with open(f"{self.directory}/n{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(
                [BINARY, "node", "--topology", self.topology_path, "--name", f"n{index}", "--data-dir",
                 f"{self.directory}/n{index}", *self.node_flags, *flags], stdout=log, stderr=log)

    def kill_node(self, index):
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def close(self):
        for index in list(self.processes):
            self.kill_node(index)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_memory_mb(self, index, name="VmRSS"):
        with open(f"/proc/{self.processes[index].pid}/status") as status:
            return next((int(line.split()[1]) // 1024 for line in status if line.startswith(name)), -1)

    def get_cpu_seconds(self, index):
        with open(f"/proc/{self.processes[index].pid}/stat") as stat:
            return sum(map(int, stat.read().split()[13:15])) / 100

    def send_request(self, index, path, body=None, headers=None, timeout=10):
        """Returns (HTTP status, body); the status is 0 after a transport error. Connections are per thread."""
        pool = self.connections.__dict__
        connection = pool.pop(index, None)
        is_reused = connection is not None
        connection = connection or http.client.HTTPConnection("127.0.0.1", self.get_port(index), timeout=timeout)
        try:
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            response = connection.getresponse()
            result = response.status, response.read()
            pool[index] = connection
            return result
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if is_reused and isinstance(error, ConnectionError):
                return self.send_request(index, path, body, headers, timeout)
            return 0, json.dumps({"code": "transport", "message": repr(error)}).encode()

    def call_json(self, index, method, request, timeout=10):
        body = request if isinstance(request, bytes) else json.dumps(request).encode()
        status, data = self.send_request(index, f"/sheaf.v1.SheafService/{method}", body, {"Content-Type": "application/json"}, timeout)
        return status, json.loads(data)

    def call_proto(self, index, method, body, timeout=30):
        return self.send_request(index, f"/sheaf.v1.SheafService/{method}", body, {"Content-Type": "application/proto"}, timeout)

    def write_batch(self, index, writes, tile=None):
        """Commits the encoded writes, and retries a failure for up to 30 s."""
        deadline = time.time() + 30
        while (result := self.call_proto(index, "Write", encode_field(1, tile or f"t{index}") + writes))[0] != 200:
            assert time.time() < deadline, result
            time.sleep(0.05)

    def wait_until_ready(self, index, timeout):
        """Returns the seconds until /readyz answers 200, or None after timeout."""
        start = time.time()
        while time.time() - start < timeout:
            if self.send_request(index, "/readyz", timeout=2)[0] == 200:
                return time.time() - start
            time.sleep(0.05)

    def wait_until_status(self, property_name, timeout, index=0):
        """Returns the seconds until GetClusterStatus has property_name true, or None after timeout."""
        start = time.time()
        while time.time() - start < timeout:
            if self.call_json(index, "GetClusterStatus", {"timeoutMs": 1000})[1].get(property_name):
                return time.time() - start
            time.sleep(0.1)


def make_corridor(tile_count):
    """Returns an edit_topology function for tile_count tiles on three nodes, all on the strip "line"."""

    def edit_topology(topology):
        topology["tiles"] = [{"name": f"t{i}", "node": f"n{i * 3 // tile_count}", "private_strips": [f"p{i}"]} for i in range(tile_count)]
        topology["overlaps"] = [{"name": f"o{i}", "tiles": [f"t{i}", f"t{i + 1}"], "strips": [{"name": f"b{i}"}, {"name": "line"}]}
                                for i in range(tile_count - 1)]

    return edit_topology


def exit_with_figure(has_fault, figure):
    print(("FAULT: " if has_fault else "OK: ") + figure)
    sys.exit(int(has_fault))


TILE_COUNT = 800
cluster = Cluster(3, make_corridor(TILE_COUNT))


def measure_cpu_per_write(key):
    initial_cpu = sum(map(cluster.get_cpu_seconds, range(3)))
    for value in range(60):
        cluster.write_batch(0, encode_write("line", "position", key, value))
        time.sleep(0.05)
    cluster.wait_until_status("settled", 10)
    milliseconds = (sum(map(cluster.get_cpu_seconds, range(3))) - initial_cpu) * 1000 / 60
    print(f"{key}: {milliseconds:.0f} ms of CPU per write, RSS of n0 {cluster.get_memory_mb(0)} MB")
    return milliseconds


base_cost, deadline = measure_cpu_per_write("one-writer"), time.time() + 60
for tile in range(TILE_COUNT):
    if time.time() < deadline:
        writer = 0 if "--control" in sys.argv else tile
        cluster.write_batch(writer * 3 // TILE_COUNT, encode_write("line", "position", "train-7", tile), f"t{writer}")
        time.sleep(0.02)
cluster.wait_until_status("settled", 10)
ratio = measure_cpu_per_write("train-7") / base_cost
exit_with_figure(ratio > 2.5, f"a write to the key with {TILE_COUNT} past writers costs {ratio:.1f} times the CPU")
