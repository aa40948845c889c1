"""A local cluster serves its page on a port that a browser will open."""

import subprocess

import pytest

# The counter of ports is in /tmp, so the cluster gets a /tmp of its own, and a network where all ports are free.
UP_AND_DOWN = """
ip link set lo up && mount --bind "$0" "$1/patchcensus" && mount --rbind "$1" /tmp && cd /tmp &&
./patchcensus cluster up --dir cluster --workers 1 && ./patchcensus cluster down --dir cluster && rm -r cluster
"""


def test_h89_the_page_is_not_on_the_port_that_browsers_refuse(patchcensus_path, tmp_path):
    unshare = ["unshare", "--map-root-user", "--mount", "--net"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        pytest.skip("needs user namespaces")
    (tmp_path / "patchcensus").touch()
    (tmp_path / "patchcensus-ports-0").write_bytes((79).to_bytes(4, "little"))  # The next port was 10080.
    done = subprocess.run([*unshare, "env", "-u", "TMPDIR", "sh", "-c", UP_AND_DOWN, patchcensus_path, tmp_path], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    assert "http://127.0.0.1:" in done.stdout and ":10080" not in done.stdout
