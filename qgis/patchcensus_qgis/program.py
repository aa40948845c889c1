"""Runs the program, shows its progress, and ends it if the user cancels.

QGIS's Python cannot see the environment that holds the wheel, so this uses no code of that package.
"""

import json
import os
import re
import shutil
import subprocess
import tempfile
import threading

from processing.core.ProcessingConfig import ProcessingConfig
from qgis.core import QgsProcessingException

PROGRAM_SETTING = "PATCHCENSUS_PROGRAM"


def find_program():
    chosen = ProcessingConfig.getSetting(PROGRAM_SETTING) or os.environ.get("PATCHCENSUS")
    # pipx installs into ~/.local/bin, which is often missing from a desktop's PATH.
    for place in [chosen] if chosen else ["patchcensus", "~/.local/bin/patchcensus", "~/.local/bin/patchcensus.exe"]:
        if found := shutil.which(os.path.expanduser(place)):
            return found
    raise QgsProcessingException(
        "The program patchcensus was not found; install its wheel, and give its path in "
        "Settings > Options > Processing > Providers > patchcensus."
    )


def run_program(words, feedback, as_shown):
    """Returns the result that it prints as JSON. `as_shown` rewrites a text for the user."""
    command = [find_program(), *words]
    feedback.pushCommandInfo(subprocess.list2cmdline(map(as_shown, command)))
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=subprocess.PIPE,
            bufsize=0,
            env={**os.environ, "PATCHCENSUS_PROGRESS": "1"},
            creationflags=getattr(subprocess, "CREATE_NO_WINDOW", 0),
        ) as process:
            said = _follow(process, feedback)
        if feedback.isCanceled():
            raise QgsProcessingException("The census was cancelled.")
        if process.returncode != 0:
            sentence = said.rpartition("patchcensus: ")
            ended = f"patchcensus ended with the status {process.returncode}."
            in_our_words = re.sub(r"--fill (?=\S+ to |\S+, or )", "FILL=", sentence[2].strip())
            raise QgsProcessingException(as_shown(in_our_words) if sentence[1] else ended)
        output.seek(0)
        return json.loads(output.read()) if "--format=json" in words else None


def _follow(process, feedback):
    """A thread reads, since Windows cannot wait on a pipe with a timeout."""
    said = b""

    def read():
        nonlocal said
        while news := process.stderr.read(4096):
            said = said[-4096:] + news

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    while reader.is_alive() and not feedback.isCanceled():
        reader.join(0.1)
        if percentages := re.findall(rb"\] +(\d+)%", said):
            feedback.setProgress(int(percentages[-1]))
    if feedback.isCanceled():
        process.terminate()
    reader.join()
    return said.decode(errors="replace")
