"""TS3: in Chromium, the TypeScript client reports "refused" for a write that has committed.

usage: python3 browser_write_refused_but_applied.py SHEAF_BINARY CHECKOUT [--control]
It needs chromium in PATH, and 'npm ci' in CHECKOUT/client/typescript.

The client calls a layer 4 load balancer. The owner and one backup crash after a write has committed, before its response is
passed on. Chromium repeats a POST whose keep-alive connection closes without a response, and the third node refuses the repetition.
The control has the same crash, with the client in Node.js, whose fetch repeats nothing.
"""

import functools
import http.server
import queue
import shutil
import subprocess
import threading

from common import ARGUMENTS, Cluster, IS_CONTROL, SetupError, TcpProxy, build_topology, call_method, find_typescript_client, run_command, run_script, start_process, wait_until

SOURCE = '''
import { Client, createPut } from "ENTRY";
const report = (text) => fetch("http://127.0.0.1:9100/report", { method: "POST", body: text });
const client = new Client({ seeds: ["http://127.0.0.1:9000"], followsOwner: false });
await client.write("t0", [createPut("p0", "note", "signal-4", "stop")]);
await client.write("t0", [createPut("p0", "note", "signal-4", "proceed")]).then(() => report("committed"), (error) => report(`${error.outcome} (${error.message})`));
'''


def check_outcome(directory):
    binary, checkout = ARGUMENTS
    entry, reports = find_typescript_client(checkout), queue.Queue()
    (directory / "main.js").write_text(SOURCE.replace("ENTRY", str(entry)))
    run_command(entry.parents[1] / "node_modules/.bin/esbuild", directory / "main.js", "--bundle", "--format=esm", f"--outfile={directory}/web/bundle.mjs")
    (directory / "web/index.html").write_text('<script type="module" src="bundle.mjs"></script>')

    class PageHandler(http.server.SimpleHTTPRequestHandler):
        extensions_map = {".mjs": "text/javascript", ".html": "text/html"}

        def do_POST(self):
            reports.put(self.rfile.read(int(self.headers["Content-Length"])).decode())
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 9100), functools.partial(PageHandler, directory=directory / "web"))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster = Cluster(binary, directory, build_topology(3, [0, 1], [(0, 1, ["s0"])]), "--allow-origin", "http://127.0.0.1:9100")

    def crash_before_response(connection, is_request, data):
        if is_request and b"proceed" in data:
            connection["has_write"] = True
        elif not is_request and connection.get("has_write") and len(cluster.processes) == 3:
            cluster.kill_node(0)
            cluster.kill_node(1)
            return False

    TcpProxy(9000, lambda: 8000 + min(cluster.processes), crash_before_response)
    if IS_CONTROL:
        start_process("node", directory / "web/bundle.mjs")
    else:
        start_process(shutil.which("chromium"), "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--disable-background-networking",
                      "--remote-debugging-port=0", f"--user-data-dir={directory}/profile", "http://127.0.0.1:9100/", stderr=subprocess.DEVNULL)
    outcome = reports.get(timeout=60)
    if len(cluster.processes) == 3:
        raise SetupError(f"the write ended before the crash: {outcome}")
    cluster.start_node(0)
    cluster.start_node(1)
    cluster.wait_until_ready()
    wait_until(lambda: call_method(8002, "ReadTile", tile="t0", strips=["p0"]), 20, "a read")
    value = call_method(8002, "ReadTile", tile="t0", strips=["p0"])["cells"][0]["value"]["text"]
    return outcome.startswith("refused") and value == "proceed", f'the key is "{value}" after a write of "proceed" with the outcome {outcome[:140]}'


run_script(check_outcome)
