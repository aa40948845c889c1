"""Clients on bare sockets, which misbehave in ways that no HTTP library will."""

import contextlib
import resource
import selectors
import socket
from pathlib import Path
from urllib.parse import urlsplit


def request_head(method, path, headers):
    lines = [f"{method} {path} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items())]
    return "".join(line + "\r\n" for line in lines).encode() + b"\r\n"


@contextlib.contextmanager
def stalled_clients(cluster, requests):
    """A connection to control-0 for each request. Each sends its bytes and reads nothing."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    server = urlsplit(cluster.roster["servers"][0])
    with contextlib.ExitStack() as stack:
        clients = []
        for request in requests:
            client = stack.enter_context(socket.socket())
            client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            client.settimeout(25)
            client.connect((server.hostname, server.port))
            client.sendall(request)
            clients.append(client)
        yield clients


def status_of(client):
    """Waits for an answer to begin, and reads no more than its status."""
    return int(client.recv(len("HTTP/1.1 200"), socket.MSG_WAITALL)[-3:])


def statuses_as_they_come(clients):
    with selectors.DefaultSelector() as waiting:
        for client in clients:
            waiting.register(client, selectors.EVENT_READ)
        while waiting.get_map():
            assert (ready := waiting.select(timeout=25)), "No answer came."
            for key, _ in ready:
                waiting.unregister(key.fileobj)
                yield status_of(key.fileobj)


def held_mib(cluster):
    """The memory of control-0's own process, and the answers that the kernel holds for it."""
    port = f":{urlsplit(cluster.roster['servers'][0]).port:04X}"
    sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    unsent = sum(int(row[4].split(":")[0], 16) for row in sockets if row[1].endswith(port))
    status = Path(f"/proc/{cluster.pids('control-0')[0]}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) / 1024 + unsent / (1 << 20)
