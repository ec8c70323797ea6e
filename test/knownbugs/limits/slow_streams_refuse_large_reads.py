"""The responses that slow readers of write streams have not taken use up response_bytes, and another client's large reads are refused.

With --control the streams are read at full speed.
"""

import threading
import time
from http.client import HTTPException

from cluster import SERVICE, CallError, Cluster, build_topology, build_write, encode_envelope, encode_field, run_script

MEMORY_LIMIT_MIB, STREAM_COUNT, REQUESTS_PER_STREAM, CELL_COUNT = 256, 6, 100_000, 1000
PART_BYTES, PART_INTERVAL_S, READ_COUNT, READ_INTERVAL_S = 32 << 10, 0.05, 100, 0.1


def run_stream(cluster: Cluster, part_interval_s: float) -> None:
    write = encode_field(1, "p0") + encode_field(2, "note") + encode_field(3, "k") + encode_field(4, encode_field(3, "x"))
    body = encode_envelope(encode_field(1, "t0") + encode_field(2, write)) * REQUESTS_PER_STREAM
    connection = cluster.open_connection("n0", timeout_s=60)
    try:
        connection.request("POST", SERVICE + "WriteStream", body, {"Content-Type": "application/connect+proto"})
        response = connection.getresponse()
        while response.read(PART_BYTES):
            time.sleep(part_interval_s)
    except (OSError, HTTPException):
        pass  # The node may evict the stream.


def check_reads(binary: str, is_control: bool) -> tuple[bool, str]:
    with Cluster(binary, build_topology(), ["--failure-timeout", "5s"], {"GOMEMLIMIT": f"{MEMORY_LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        cluster.commit_writes("n0", "t0", [build_write("p0", f"k{index}", "x" * 100) for index in range(CELL_COUNT)])
        for _ in range(STREAM_COUNT):
            threading.Thread(target=run_stream, args=(cluster, 0 if is_control else PART_INTERVAL_S), daemon=True).start()
        refusal_count = 0
        for _ in range(READ_COUNT):
            time.sleep(READ_INTERVAL_S)
            try:
                cluster.call_method("n0", "ReadTile", {"tile": "t0", "local": True})
            except CallError as error:
                refusal_count += "response_bytes would exceed" in str(error)
    return refusal_count > 0, f"{refusal_count} of {READ_COUNT} reads were refused for response_bytes"


run_script(check_reads)
