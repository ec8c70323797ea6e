"""A consumer of t1 gets a request of 600 kB only once a slow consumer of t0 has read its own, of 3.8 MB (P15).

With --control the consumer of t0 reads at full speed.
"""

import contextlib
import http.client
import json
import random
import subprocess
import threading
import time
from pathlib import Path

from cluster import Cluster, SetupError, build_topology, build_write, encode_envelope, run_script, wait_until
from common.streams import read_frames

MAX_DELAY_S, SLOW_BYTES_PER_SECOND = 5, 250_000


def build_writes(strip: str, count: int) -> list[dict]:
    return [build_write(strip, f"large{index}", random.randbytes(32_000).hex()) for index in range(count)]


def check_delay(binary: str, is_control: bool) -> tuple[bool, str]:
    # Loopback otherwise buffers megabytes. Both settings belong to the script's network namespace.
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 262144")
    topology = build_topology()
    topology["tiles"][1]["node"] = "n0"
    with Cluster(binary, topology, ["--failure-timeout", "3s"], {"GOMEMLIMIT": "256MiB"}) as cluster:
        connection, sizes = cluster.open_connection("n0"), []
        connection.sock = cluster.open_socket("n0", 32_768)
        request = encode_envelope(json.dumps({"tiles": ["t0"]}).encode())
        connection.request("POST", "/sheaf.v1.ChangeService/StreamChanges", request, {"Content-Type": "application/connect+json"})

        def read_slowly(response: http.client.HTTPResponse) -> None:
            with contextlib.suppress(OSError, http.client.HTTPException):
                while part := response.read1(16_384):
                    sizes.append(len(part))
                    time.sleep(0 if is_control else len(part) / SLOW_BYTES_PER_SECOND)

        threading.Thread(target=read_slowly, args=(connection.getresponse(),), daemon=True).start()
        frames = read_frames(8000, "ChangeService/StreamChanges", "json", json.dumps({"tiles": ["t1"]}).encode())
        next(frames)
        cluster.commit_writes("n0", "t0", build_writes("p0", 60))
        wait_until(lambda: sum(sizes) > 100_000, 20, "the slow consumer reads its request")
        cluster.commit_writes("n0", "t1", build_writes("p1", 10))
        start_time = time.monotonic()
        if not any(b"large9" in frame for frame in frames):
            raise SetupError("the stream of t1 has ended")
        delay_s = time.monotonic() - start_time
        return delay_s > MAX_DELAY_S, f"the request of t1 has arrived after {delay_s:.1f} s"


run_script(check_delay)
