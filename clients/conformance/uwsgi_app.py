"""An application for uWSGI. Each request records the number in its query. LAZY imports the client too late for the server's hook."""

import functools
import os
from collections.abc import Callable
from typing import Any


@functools.cache
def client() -> Any:
    from magpie_client import Client
    return Client("api-17", os.environ["URL"])


def application(environ: dict[str, Any], respond: Callable[..., object]) -> list[bytes]:
    client().record("acct", "eu", int(environ["QUERY_STRING"]))
    respond("200 OK", [("Content-Length", "2")])
    return [b"ok"]


if not os.environ.get("LAZY"):
    client()
