"""Runs a check in private namespaces, and converts its verdict to an exit status."""

import os
import signal
import subprocess
import sys
import traceback

NAMESPACE_VARIABLE = "SHEAF_REPRO_NAMESPACE"


class SetupError(Exception):
    pass


def enter_namespace():
    """Executes the script again in new network and mount namespaces."""
    if not os.environ.get(NAMESPACE_VARIABLE):
        flags = ["-n", "-m"] if os.geteuid() == 0 else ["-r", "-n", "-m"]
        os.execvpe("unshare", ["unshare", *flags, sys.executable, "-u", *sys.argv], {**os.environ, NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_script(check):
    """Calls check(binary, is_control), which returns (has_bug, summary), and exits with 1, 0 or 2."""
    arguments = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
    try:
        enter_namespace()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        has_bug, summary = check(os.path.abspath(arguments[0]), "--control" in sys.argv)
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(("BUG: " if has_bug else "OK: ") + summary)
    sys.exit(1 if has_bug else 0)
