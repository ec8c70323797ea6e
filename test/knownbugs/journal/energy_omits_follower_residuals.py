#!/usr/bin/env python3
"""The energy omits the residual that only an overlap's follower knows, and the dashboard shows it without a qualifier (B12).

Tile b differs from a and from c by 100 each, so the energy is 20,000. Its peer traffic to them is dropped. Tile a coordinates a-b.
With a CHECKOUT in whose client/typescript "npm ci" has run, it prints the dashboard's text from chromium.
--control: b coordinates both overlaps.
Usage: energy_omits_follower_residuals.py SHEAF_BINARY [CHECKOUT] [--control]"""
import re
import shutil
import subprocess
import time
from cluster import ARGUMENTS, Cluster, IS_CONTROL, call_method, create_overlap, create_topology, create_triples, is_acknowledged, read_overlap, run_main, run_nft, write_values

def main():
    tiles = [{"name": name, "node": f"n{3 * index}"} for index, name in enumerate("abc")]
    cluster = Cluster(create_topology(create_triples(9), tiles, [{**create_overlap(*("ba" if IS_CONTROL else "ab"), "west"), "name": "a-b"}, create_overlap("b", "c", "east")]), "--disable-balancing").bootstrap_nodes()
    for strip in ("west", "east"): assert is_acknowledged(write_values(3, "b", strip, train=0))
    cluster.wait_until_settled()
    run_nft("add table inet cut\nadd chain inet cut in { type filter hook input priority 0; }\n"
            "add rule inet cut in udp sport 7003-7005 udp dport != 7003-7005 drop\nadd rule inet cut in udp sport != 7003-7005 udp dport 7003-7005 drop\n")
    for strip in ("west", "east"): assert is_acknowledged(write_values(3, "b", strip, train=100))
    time.sleep(2)
    residuals = [read_overlap(3, "b", overlap).get("residual", 0) for overlap in ("a-b", "b-c")]
    status = call_method(3, "GetClusterStatus")
    print("sheaf status:", re.search("energy.*", cluster.run_command("status", node=3).stdout)[0])
    if len(ARGUMENTS) > 1:
        script = """const { chromium } = require(process.argv[1] + "/client/typescript/node_modules/playwright-core");
(async () => { const browser = await chromium.launch({ executablePath: process.argv[2] }), page = await browser.newPage();
await page.goto("http://127.0.0.1:8003/"); await page.waitForTimeout(6000);
console.log("dashboard:", (await page.innerText("body")).replace(/\\s+/g, " ")); await browser.close(); })();"""
        subprocess.run(["node", "-e", script, ARGUMENTS[1], shutil.which("chromium")], timeout=60)
    expected = sum(residual ** 2 for residual in residuals)
    return status.get("energy", 0) < expected, f"residuals read at b: {residuals}; energy {status.get('energy', 0)} of {expected}; unknownResidualCount {status.get('unknownResidualCount', 0)}"

run_main(main)
