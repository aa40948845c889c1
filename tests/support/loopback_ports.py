"""Ports for servers that a test starts later, or starts again."""

import socket

_held = []


def reserved_port():
    """A loopback port that the kernel gives to nobody else for as long as this process lives.

    Nothing listens on it. A server can still bind it, since both sockets allow reuse."""
    held = socket.socket()
    held.bind(("127.0.0.1", 0))
    held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    _held.append(held)
    return held.getsockname()[1]
