"""Runs the program, shows its progress, and ends it if the user cancels.

QGIS's Python cannot see the environment that holds the wheel, so this uses no code of that package.
"""

import json
import os
import re
import select
import shutil
import subprocess
import tempfile

from processing.core.ProcessingConfig import ProcessingConfig
from qgis.core import QgsProcessingException

PROGRAM_SETTING = "PATCHCENSUS_PROGRAM"


def find_program():
    chosen = ProcessingConfig.getSetting(PROGRAM_SETTING) or os.environ.get("PATCHCENSUS")
    # pipx installs into ~/.local/bin, which is often missing from a desktop's PATH.
    for place in [chosen] if chosen else ["patchcensus", "~/.local/bin/patchcensus"]:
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
    ours, theirs = os.openpty()  # The program reports its progress only to a terminal.
    with open(ours, "rb", buffering=0) as terminal, tempfile.TemporaryFile() as output:
        with open(theirs, "wb") as errors:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=errors)
        with process:
            said = _follow(process, terminal, feedback)
        if feedback.isCanceled():
            raise QgsProcessingException("The census was cancelled.")
        if process.returncode != 0:
            sentence = said.rpartition("patchcensus: ")
            ended = f"patchcensus ended with the status {process.returncode}."
            in_our_words = re.sub(r"--fill (?=\S+ to |\S+, or )", "FILL=", sentence[2].strip())
            raise QgsProcessingException(as_shown(in_our_words) if sentence[1] else ended)
        output.seek(0)
        return json.loads(output.read()) if "--format=json" in words else None


def _follow(process, terminal, feedback):
    said = b""
    while not feedback.isCanceled():
        if not select.select([terminal], [], [], 0.1)[0]:
            continue
        try:
            said = said[-4096:] + terminal.read(4096)
        except OSError:  # How a terminal says that its other end has closed.
            return said.decode(errors="replace")
        if percentages := re.findall(rb"\] +(\d+)%", said):
            feedback.setProgress(int(percentages[-1]))
    process.terminate()
    return ""
