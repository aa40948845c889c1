"""Changes to a cluster's names, made so that a request that arrives late undoes nothing."""

import uuid
from typing import Any
from urllib.parse import quote

from .connection import Connection


def condition_for(connection: Connection, kind: str, name: str) -> dict[str, int]:
    """Says that the name among "maps" or "regions" is still as it is now."""
    listed = connection.ask("GET", f"/v1/{kind}", params={"partial": "true"} if kind == "maps" else None).json()
    for each in listed[kind] + listed.get("unconfirmed", []):
        if each["name"] == name:
            return {"if_revision": each["revision"]}
    return {"if_revision": 0, "free_since": listed["revision"]}


def new_key() -> dict[str, str]:
    return {"Idempotency-Key": uuid.uuid4().hex}


def change_name(
    connection: Connection, method: str, kind: str, name: str, params: dict[str, str] | None = None, **more: Any
) -> None:
    conditions = {**(params or {}), **condition_for(connection, kind, name)}
    connection.ask(method, f"/v1/{kind}/{quote(name, safe='')}", params=conditions, headers=new_key(), **more)
