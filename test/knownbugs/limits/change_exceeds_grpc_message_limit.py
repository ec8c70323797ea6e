"""An accepted request just below 4 MiB becomes a change above 4 MiB, which a gRPC client with default limits refuses after each reconnection (P15).

With --control the request has 3 MB.
"""

import itertools
import subprocess

from cluster import SERVICE, Cluster, SetupError, build_topology, encode_field, run_script
from common.streams import read_frames

MAX_MESSAGE_BYTES, WRITE_COUNT = 4 << 20, 10_000


def check_message_sizes(binary: str, is_control: bool) -> tuple[bool, str]:
    value = encode_field(4, encode_field(3, "x" * (270 if is_control else 388)))
    writes = (encode_field(1, "s") + encode_field(2, "note") + encode_field(3, f"note-{index:05}") + value for index in range(WRITE_COUNT))
    request = encode_field(1, "t0") + b"".join(encode_field(2, write) for write in writes)
    with Cluster(binary, build_topology(), ["--failure-timeout", "3s"]) as cluster:
        subprocess.run([binary, "changes", "--until-now", "--address", cluster.addresses["n0"]], check=True)
        response, body = cluster.send_request("n0", "POST", SERVICE + "Write", request, {"Content-Type": "application/proto"}, timeout_s=30)
        if b"invalid_argument" in body and not is_control:
            return False, f"the request of {len(request)} bytes is refused"
        if response.status != 200:
            raise SetupError(f"the write has failed: {body[:300]!r}")
        max_bytes = 0
        for message in itertools.islice(read_frames(8000, "ChangeService/StreamChanges", "proto", b""), 60):
            max_bytes = max(max_bytes, len(message))
            if f"note-{WRITE_COUNT - 1:05}".encode() in message:
                return max_bytes > MAX_MESSAGE_BYTES, f"a request of {len(request)} bytes gives a response of {max_bytes}"
    raise SetupError("the stream lacks the request")


run_script(check_message_sizes)
