"""`patchcensus open` serves one map, and leaves nothing behind however it ends."""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
import requests


def processes_of(folder):
    """Every process that `open` starts inherits its TMPDIR."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"TMPDIR={folder}\0".encode() in (process / "environ").read_bytes():
                found.append(int(process.name))
        except OSError:
            pass
    return found


@pytest.fixture
def scratch(tmp_path):
    folder = tmp_path / "scratch"
    folder.mkdir()
    yield folder
    for pid in processes_of(folder):
        os.kill(pid, signal.SIGKILL)


@pytest.fixture
def start(patchcensus_path, scratch):
    def started(*words, browser="true"):
        return subprocess.Popen(
            # Signals that the suite ignores, as under nohup, would be ignored by the command too.
            ["env", "--default-signal", patchcensus_path, "open", *words, "--threads", "2"],
            env=os.environ | {"TMPDIR": str(scratch), "BROWSER": str(browser)},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            start_new_session=True,
        )

    return started


def wait_until(condition):
    give_up = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < give_up
        time.sleep(0.01)


def assert_leaves_nothing(command, scratch):
    command.communicate(timeout=60)
    assert not list(scratch.iterdir())
    wait_until(lambda: not processes_of(scratch))


def test_the_browser_gets_a_link_that_is_signed_in(start, scratch, samples, tmp_path):
    browser = tmp_path / "browser"
    browser.write_text(f'#!/bin/sh\necho "$1" > {tmp_path}/part && mv {tmp_path}/part {tmp_path}/link')
    browser.chmod(0o700)
    command = start(shutil.copy(samples / "clc.tif", tmp_path / "(my) map.tif"), "--legend", "corine", browser=browser)
    link = command.stdout.readline()
    wait_until((tmp_path / "link").exists)
    page = Path((tmp_path / "link").read_text().strip())
    assert f'content="0;url={link.strip()}"' in page.read_text()
    assert page.stat().st_mode & 0o077 == 0

    server, token = link.strip().split("/#/maps/my__map?token=")
    headers = {"Authorization": f"Bearer {token}"}
    version = requests.get(f"{server}/v1/maps/my__map", headers=headers).json()["version"]
    layout = requests.get(f"{server}/v1/maps/my__map/{version}/layout", headers=headers)
    assert "Broad-leaved forest" in layout.text
    assert requests.get(f"{server}/v1/maps/my__map").status_code == 401
    os.killpg(command.pid, signal.SIGINT)
    assert_leaves_nothing(command, scratch)


@pytest.mark.parametrize("ending", [signal.SIGHUP, signal.SIGKILL])
@pytest.mark.parametrize("ready", [False, True])
def test_any_ending_leaves_nothing(start, scratch, ending, ready):
    command = start()
    if ready:
        assert command.stdout.readline().startswith("http://127.0.0.1:")
    else:
        wait_until(lambda: len(processes_of(scratch)) > 2)
    os.killpg(command.pid, ending)
    assert_leaves_nothing(command, scratch)


def test_a_bad_file_is_refused_and_leaves_nothing(start, scratch):
    command = start(__file__)
    assert "cannot be opened as a raster" in command.stderr.readline()
    assert_leaves_nothing(command, scratch)
    assert command.returncode == 2


def test_what_a_power_failure_left_is_removed_but_not_what_is_in_use(start, scratch):
    in_use = start()
    in_use.stdout.readline()
    left = scratch / "patchcensus-open-abcdef"
    (left / "config").mkdir(parents=True)
    (left / "keeper.lock").write_text(left.name)
    later = start()
    later.stdout.readline()
    assert not left.exists() and len(list(scratch.iterdir())) == 2
    in_use.terminate()
    in_use.communicate(timeout=60)
    later.terminate()
    assert_leaves_nothing(later, scratch)


def test_a_folder_that_open_did_not_make_is_left_alone(start, scratch):
    own, copy = scratch / "patchcensus-open-survey", scratch / "patchcensus-open-saved1"
    for folder in own, copy:
        (folder / "config").mkdir(parents=True)
    (copy / "keeper.lock").write_text("patchcensus-open-abcdef")
    command = start(__file__)
    command.communicate(timeout=60)
    assert sorted(scratch.iterdir()) == [copy, own]
    assert [each.name for each in own.iterdir()] == ["config"]
