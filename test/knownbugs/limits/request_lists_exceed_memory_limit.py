"""Requests of 4 MB whose lists have millions of empty elements are decoded before they are counted, beyond GOMEMLIMIT.

With --control each list has ten elements.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from cluster import SERVICE, CallError, Cluster, build_topology, encode_field, run_script

LIMIT_MIB, REQUEST_BYTES, CALL_COUNT = 128, 4_000_000, 3


def check_memory(binary: str, is_control: bool) -> tuple[bool, str]:
    def repeat_element(element: bytes) -> bytes:
        return element * (10 if is_control else REQUEST_BYTES // len(element))

    requests = {
        "/sheaf.v1.ForwardService/ForwardWrites": ("proto", repeat_element(encode_field(1, b""))),
        SERVICE + "GetTopology": ("json", b'{"selectedTiles":[' + repeat_element(b'"",') + b'""]}'),
        SERVICE + "Write": ("json", b'{"tile":"t0","writes":[' + repeat_element(b"{},") + b'{"unknown":1}]}'),
    }
    peaks_mib = {}
    with Cluster(binary, build_topology(), environment={"GOMEMLIMIT": f"{LIMIT_MIB}MiB", "GOMAXPROCS": "2"}) as cluster:
        for node, (path, (encoding, body)) in zip(cluster.addresses, requests.items()):
            def send_request(_: int) -> None:
                with contextlib.suppress(CallError):
                    cluster.send_request(node, "POST", path, body, {"Content-Type": f"application/{encoding}"}, timeout_s=30)

            with ThreadPoolExecutor(CALL_COUNT) as executor:
                list(executor.map(send_request, range(CALL_COUNT)))
            peaks_mib[path.rsplit("/", 1)[1]] = cluster.read_memory_mib(node, "VmHWM")
    return max(peaks_mib.values()) > LIMIT_MIB, f"the peaks are {peaks_mib} MiB with GOMEMLIMIT={LIMIT_MIB}MiB"


run_script(check_memory)
