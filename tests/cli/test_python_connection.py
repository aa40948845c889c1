"""The Python client against servers whose answers break off, as a node's do when it is killed."""

import socket
import threading

import patchcensus
import pytest

TABLE = b"class\n1\n2\n"


def server_that_sends(answer):
    """Its URL. It takes one request."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve():
        with listener, listener.accept()[0] as client:
            client.recv(65536)
            client.sendall(answer)

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def job_behind(header, body):
    """The first server's answer lacks its last two bytes, and the second's is whole."""
    whole = f"HTTP/1.1 200 OK\r\nConnection: close\r\n{header}\r\n\r\n".encode() + body
    servers = [server_that_sends(whole[:-2]), server_that_sends(whole)]
    return patchcensus.Client(servers, "token", retry_seconds=0).job("1")


def test_a_document_that_is_cut_short_is_asked_of_the_next_node():
    assert job_behind("Content-Length: 17", b'{"state": "done"}').status() == {"state": "done"}


# A proxy may pass a stream on without its chunks, and then only these headers show a break.
@pytest.mark.parametrize("header", ["Patch-Count: 2", f"File-Bytes: {len(TABLE)}"])
def test_a_download_that_just_ends_early_goes_on_from_the_next_node(header):
    assert b"".join(job_behind(header, TABLE).read("patches.csv")) == TABLE


def test_a_download_does_not_go_on_with_another_file():
    head = b"HTTP/1.1 200 OK\r\nConnection: close\r\nPatch-Count: 2\r\n\r\n"
    servers = [server_that_sends(head + TABLE[:-2]), server_that_sends(head + b"class\n2\n1\n")]
    with pytest.raises(patchcensus.Error, match="changed"):
        list(patchcensus.Client(servers, "token", retry_seconds=0).job("1").read("patches.csv"))


def test_a_download_takes_no_range_of_another_file():
    def answer(version, body):
        head = f"HTTP/1.1 206 OK\r\nConnection: close\r\nETag: {version}\r\nFile-Bytes: 4\r\nContent-Length: {len(body)}"
        return f"{head}\r\nContent-Range: bytes 0-{len(body) - 1}/4\r\n\r\n{body}".encode()

    servers = [server_that_sends(answer('"old"', "I")), server_that_sends(answer('"new"', "II*x"))]
    with pytest.raises(patchcensus.Error, match="changed"):
        list(patchcensus.Client(servers, "token", retry_seconds=0).job("1").read("labels.tif"))
