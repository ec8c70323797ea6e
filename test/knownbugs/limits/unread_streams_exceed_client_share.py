"""L6: HTTP/2 buffers of write streams take more than the clients' third of the memory limit.

Each connection sends 2 MiB of requests on four streams, within the node's flow-control windows, and accepts no response.
With --control each stream sends one request.
"""

import struct
import time

from cluster import SERVICE, Cluster, SetupError, build_topology, encode_envelope, encode_field, run_script

MEMORY_LIMIT_MIB, CONNECTION_COUNT, STREAM_IDS, FRAMES_PER_STREAM = 128, 200, (1, 3, 5, 7), 31
TYPE_DATA, TYPE_HEADERS, TYPE_SETTINGS, FLAG_ACK, FLAG_END_HEADERS, SETTING_INITIAL_WINDOW = 0, 1, 4, 1, 4, 4


def encode_http2_frame(frame_type, flags, stream_id, payload):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def open_streams(cluster):
    """Returns a connection with a call of WriteStream on each of STREAM_IDS, and a receive window of 0."""
    connection = cluster.open_socket("n0")
    connection.settimeout(20)
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_http2_frame(TYPE_SETTINGS, 0, 0, struct.pack(">HI", SETTING_INITIAL_WINDOW, 0)))
    if not connection.recv(1):
        raise SetupError("the node closed a connection before its settings")
    headers = {":method": "POST", ":scheme": "http", ":authority": "localhost", ":path": SERVICE + "WriteStream", "content-type": "application/grpc"}
    block = b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in headers.items())
    connection.sendall(encode_http2_frame(TYPE_SETTINGS, FLAG_ACK, 0, b""))
    for stream_id in STREAM_IDS:
        connection.sendall(encode_http2_frame(TYPE_HEADERS, FLAG_END_HEADERS, stream_id, block))
    return connection


def check_memory(binary, is_control):
    write = encode_field(1, "p0") + encode_field(2, "note") + encode_field(3, "k") + encode_field(4, encode_field(3, "x" * 16_000))
    request = encode_envelope(encode_field(1, "t0") + encode_field(2, write))
    frames = b"".join(encode_http2_frame(TYPE_DATA, 0, stream_id, request) for stream_id in STREAM_IDS)
    with Cluster(binary, build_topology(), ["--failure-timeout", "5s"], {"GOMEMLIMIT": f"{MEMORY_LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        connections = [open_streams(cluster) for _ in range(CONNECTION_COUNT)]
        for connection in connections:
            try:
                connection.sendall(frames * (1 if is_control else FRAMES_PER_STREAM))
            except (ConnectionError, TimeoutError):
                break
        time.sleep(2)
        peak_mib = cluster.read_memory_mib("n0", "VmHWM")
    # The resident size also counts the executable.
    return peak_mib > 1.5 * MEMORY_LIMIT_MIB, f"the peak resident size is {peak_mib} MiB with a limit of {MEMORY_LIMIT_MIB} MiB"


run_script(check_memory)
