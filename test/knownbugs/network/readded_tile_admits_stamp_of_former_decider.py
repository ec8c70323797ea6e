#!/usr/bin/env python3
"""At cluster version 7, a tile that is added again commits the retry of a claim that its predecessor has forwarded.

b has a reused name and decides the strip of b and c, so a claim through c has a stamp in the second range of issue times. c and the strip
are removed, and added again with c as the deciding tile. The second range is now its own, and it takes the retry as new.

--ordinary: the field is removed too, and added again as an ordinary one.
--control: b has no reused name.
Usage: readded_tile_admits_stamp_of_former_decider.py SHEAF_BINARY [--ordinary] [--control]"""
import json
import sys
import time

from network_cluster import IS_CONTROL, Cluster, build_topology, build_write, run_script


def build_generation(generation: int, tiles: str, members: str, is_exclusive: bool | None = True) -> dict:
    """Omits the field if is_exclusive is None."""
    overlaps = {"-".join(members): (*members, ["line"])} if members else {}
    fields = [{"name": "note", "type": "text", "exclusive": is_exclusive}] if is_exclusive is not None else []
    fields.append({"name": "position", "type": "integer"})
    return {**build_topology(3, {tile: "bcd".index(tile) for tile in tiles}, overlaps, fields), "generation": generation}


def check_retry() -> tuple[bool, str]:
    cluster = Cluster(build_generation(1, "bcd", ""))

    def apply_generation(tiles: str, members: str, is_exclusive: bool | None = True) -> None:
        cluster.topology = build_generation(cluster.topology["generation"] + 1, tiles, members, is_exclusive)
        cluster.save_topology()
        cluster.run_command("topology", "apply", cluster.topology_path, "--delete-data", "--revert")

    def send_claim(holder: str, **request) -> tuple[dict, dict]:
        request |= {"tile": "c", "writes": [build_write("line", "block-7", holder)]}
        for _ in range(100):
            response, body = cluster.send_request(1, "POST", "/sheaf.v1.SheafService/Write", json.dumps(request))
            if json.loads(body).get("code") != "unavailable":
                break
            time.sleep(0.05)
        return json.loads(body), dict(response.getheaders())

    if not IS_CONTROL:
        apply_generation("cd", "")
    apply_generation("bcd", "bc")
    producer_id = f"@{int(time.time() * 1000)}:dispatcher"
    first, headers = send_claim("train-1", producerId=producer_id, sequence=1)
    if "results" not in first:
        producer_id = f"@{headers['Sheaf-Min-Producer-Stamp']}:dispatcher"
        first, _ = send_claim("train-1", producerId=producer_id, sequence=1)
    assert "results" in first, first
    is_ordinary = "--ordinary" in sys.argv
    apply_generation("bd", "", None if is_ordinary else True)
    apply_generation("bcd", "cd", not is_ordinary)
    assert "results" in (response := send_claim("train-2")[0]), response
    retry, _ = send_claim("train-1", producerId=producer_id, sequence=1)
    value = cluster.call_method(1, "ReadTile", tile="c", keys=[{"strip": "line", "field": "note", "key": "block-7"}])["cells"][0]["value"]
    return value != {"text": "train-2"}, f"the claim of {producer_id} got {first['results']}, and its retry {retry}; the key has {value}, expected train-2"


run_script(check_retry)
