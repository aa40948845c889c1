"""The tests' own S3 server notices a daemon that dies, says why, and starts afresh once."""

import signal

import pytest
from support import s3_server
from support.s3_server import CephFailed, S3Server


class WithBadMonitors(S3Server):
    """Sends each new monitor the next of `signals`."""

    def __init__(self, folder, *signals):
        super().__init__(folder, size_gib=2)
        self.signals = list(signals)

    def _spawn(self, program, *words):
        daemon = super()._spawn(program, *words)
        if program == "ceph-mon" and self.signals:
            daemon.send_signal(self.signals.pop(0))
        return daemon


def test_it_starts_afresh_if_its_monitor_dies(tmp_path, capsys):
    with WithBadMonitors(tmp_path / "ceph", signal.SIGKILL) as server:
        assert server.status_of("GET") == 200
    assert "ceph-mon ended with the status -9" in capsys.readouterr().err


def test_it_gives_up_with_the_logs_if_the_second_dies_too(tmp_path):
    with pytest.raises(CephFailed, match=r"(?s)`ceph osd new` cannot finish.*The end of .*ceph-mon\.out"):
        WithBadMonitors(tmp_path / "ceph", signal.SIGKILL, signal.SIGKILL).__enter__()


def test_it_does_not_wait_for_ever_for_a_monitor_that_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr(s3_server, "STORAGE_STEP_SECONDS", 1)
    with pytest.raises(CephFailed, match=r"`ceph osd new` took too long\.\nceph-mon runs"):
        WithBadMonitors(tmp_path / "ceph", signal.SIGSTOP, signal.SIGSTOP).__enter__()
