"""The command `patchcensus` on Windows, which starts the program that lies beside this file."""

import ctypes
import os
import signal
import subprocess
import sys

EXTENDED_LIMITS, SIZE_OF_LIMITS, KILL_ON_CLOSE = 9, 144, 0x2000


def end_children_with_us() -> None:
    """Windows cannot replace a process, and whoever cancels the command ends only this one."""
    kernel = ctypes.CDLL("kernel32")
    kernel.CreateJobObjectW.restype = ctypes.c_void_p
    job, ourselves = ctypes.c_void_p(kernel.CreateJobObjectW(None, None)), ctypes.c_void_p(-1)
    limits = (ctypes.c_uint32 * (SIZE_OF_LIMITS // 4))(0, 0, 0, 0, KILL_ON_CLOSE)
    kernel.SetInformationJobObject(job, EXTENDED_LIMITS, limits, SIZE_OF_LIMITS)
    kernel.AssignProcessToJobObject(job, ourselves)


def main() -> int:
    end_children_with_us()
    # The program gets Ctrl+C too, and needs time to clean up. It would inherit SIG_IGN.
    for name in ("SIGINT", "SIGBREAK"):
        signal.signal(getattr(signal, name), lambda *_: None)
    program = os.path.join(os.path.dirname(__file__), "patchcensus.exe")
    return subprocess.call([program, *sys.argv[1:]], close_fds=False)
