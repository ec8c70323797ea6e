"""Sets the wall clock of a child process on amd64, by the method of internal/testing/verify/clock. The executable is not changed."""
import ctypes
import glob
import os
import platform
import signal
import struct
import time

# The routine of clock.go, which the transforms of CLOCK_REALTIME and CLOCK_MONOTONIC follow.
ROUTINE = bytes.fromhex("b8e40000000f0583ff017736c1e704488d0d2d0000004801cfb900ca9a3b488b0648f7e14803460848f727480facd0204803470831d248f7f14889064889560831c0c3")


def find_vdso(pid: int) -> tuple[int, int]:
    start, end = next(line for line in open(f"/proc/{pid}/maps") if "[vdso]" in line).split()[0].split("-")
    return int(start, 16), int(end, 16)


def set_clock_offset(pid: int, offset_s: float) -> None:
    """Makes the wall clock of the process pid differ from true time by offset_s. Raises OSError if the host does not allow that."""
    if platform.machine() != "x86_64":
        raise OSError(f"the architecture is {platform.machine()}, expected x86_64")
    entry = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - find_vdso(os.getpid())[0]
    start, end = find_vdso(pid)
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.005)
        counters = [open(path).read().split()[-1] for path in glob.glob(f"/proc/{pid}/task/*/syscall")]
        if all(counter != "running" and not start <= int(counter, 0) < end for counter in counters):
            break
        os.kill(pid, signal.SIGCONT)
    code = ROUTINE + struct.pack("<QqQq", 1 << 32, int(offset_s * 1e9), 1 << 32, 0)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        os.pwrite(memory.fileno(), code, end - len(code))
        os.pwrite(memory.fileno(), struct.pack("<Bi", 0xE9, end - len(code) - (start + entry) - 5), start + entry)
    os.kill(pid, signal.SIGCONT)
