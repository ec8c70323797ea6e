#!/usr/bin/env python3
"""A dashboard that is opened during an outage says that a failed overlap does not exist (D1, D4).

With --control, no node is killed.

Usage: dashboard_omits_failed_overlap.py SHEAF_BINARY CHECKOUT [--control]"""

import os
import shutil
import subprocess
import sys

from sheaf_cluster import Cluster, create_line_topology, run_script

PRINT_PAGE = """
const [executablePath, url] = process.argv.slice(1);
const browser = await (await import("playwright-core")).chromium.launch({ executablePath });
const page = await browser.newPage();
await page.goto(url);
await page.waitForTimeout(8000);
console.log(await page.innerText("body"));
await browser.close();
"""


def check_page(binary, is_control):
    with Cluster(binary, create_line_topology(3, 3)) as cluster:
        for node in [] if is_control else ["n1", "n2"]:
            cluster.kill_node(node)
        browser_path = os.environ.get("CHROMIUM_PATH") or shutil.which("chromium")
        command = ["node", "--input-type=module", "-e", PRINT_PAGE, browser_path, f"http://{cluster.addresses['n0']}/#overlap=o1"]
        text = subprocess.check_output(command, cwd=os.path.join(sys.argv[2], "web"), text=True, timeout=60)
        is_denied = "has nothing with the name" in text
        return is_denied, f"the page denies that the overlap o1 exists: {is_denied}"


run_script(check_page)
