"""--can-stop, --can-restart and drain approve a machine while another one's disk has no free space, since no write has waited for it yet.

With --control the disk keeps its space.
"""

import subprocess

from cluster import Cluster, build_topology, calls, run_script, wait_until

DISK_REASON = 'node "n1" reports that its disk has no space'


class SmallDiskCluster(Cluster):
    def start_node(self, node: str, *flags: str) -> None:
        if node == "n1":
            (self.directory / node).mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", self.directory / node], check=True)
        super().start_node(node, *flags)

    def kill_node(self, node: str) -> None:
        super().kill_node(node)
        if node == "n1":
            subprocess.run(["umount", self.directory / node], check=True)

    def run_check(self, flag: str, machine: str) -> subprocess.CompletedProcess[str]:
        return self.run_command("status", flag, machine)

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [self.binary, *arguments, "--address", self.addresses["n0"]]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=self.environment)

    def is_refused_for_disk(self, flag: str, machine: str) -> bool:
        result = self.run_check(flag, machine)
        return result.returncode != 0 and DISK_REASON in result.stdout


def check_advice(binary: str, is_control: bool) -> tuple[bool, str]:
    with SmallDiskCluster(binary, build_topology(), environment={"GOMAXPROCS": "2"}) as cluster:
        def wait_for_approval(machine: str) -> None:
            wait_until(lambda: cluster.run_check("--can-stop", machine).returncode == 0, 30, f"the approval of {machine}")

        wait_for_approval("m2")
        if is_control:
            return False, "m2 may stop while every disk has space"
        filler_path = cluster.directory / "n1" / "other-program.log"
        filler_path.write_bytes(bytes(60 << 20))
        for flag in ("--can-stop", "--can-restart"):
            if not calls.wait_until(lambda: cluster.is_refused_for_disk(flag, "m2"), 15):
                return True, f"{flag} m2 exits with {cluster.run_check(flag, 'm2').returncode} while m1 has under 4 MiB free"
        wait_for_approval("m1")

        def has_drain_ended_or_named_disk() -> bool:
            nonlocal drain
            drain = cluster.run_command("cluster", "drain", "m2", "--timeout", "3s")
            return drain.returncode == 0 or DISK_REASON in drain.stdout

        drain: subprocess.CompletedProcess[str]
        wait_until(has_drain_ended_or_named_disk, 30, "the drain of m2")
        if drain.returncode == 0:
            return True, "the drain of m2 has ended while m1 has under 4 MiB free"

        def is_drain_pending(is_passive: bool) -> bool:
            return "m2" in cluster.call_method("n0", "GetClusterStatus", {"passive": is_passive})["controller"].get("pendingDrains", {})

        for is_passive in (False, True):
            if not calls.wait_until(lambda: is_drain_pending(is_passive), 10):
                return True, f"with passive={is_passive}, the status shows m2 as drained while m1 has under 4 MiB free (K635)"
        filler_path.unlink()
        wait_for_approval("m2")
        wait_until(lambda: cluster.run_command("cluster", "drain", "m2", "--timeout", "10s").returncode == 0, 30, "the end of the drain")
    return False, "only m1 may stop until its disk has space again"


run_script(check_advice)
