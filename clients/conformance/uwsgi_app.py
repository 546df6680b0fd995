"""An application for uWSGI. Each request records the number in its query. These variables change how:

LAZY       imports the client only in the first request
AT_LOAD    records this number while the application loads
RECORDER   records in a `thread`, or in the signal handler of a `worker`, `mule` or `spooler`, where the number is the signal's
FORK       forks in each request
NO_CTYPES  hides that module, as some builds of Python do
NO_PYTHON  hides the interpreter's own program
"""

import functools
import os
import subprocess
import sys
import threading
from collections.abc import Callable
from typing import Any

uwsgi: Any = sys.modules["uwsgi"]
RECORDER = os.environ.get("RECORDER")


@functools.cache
def client() -> Any:
    from magpie_client import Client
    return Client("api-17", os.environ["URL"])


def record(number: int) -> None:
    client().record("acct", "eu", number)


def application(environ: dict[str, Any], respond: Callable[..., object]) -> list[bytes]:
    number = int(environ["QUERY_STRING"])
    if RECORDER == "thread":
        thread = threading.Thread(target=record, args=(number,))
        thread.start()
        thread.join()
    elif RECORDER:
        uwsgi.signal(number)
    else:
        record(number)
    if os.environ.get("FORK"):
        subprocess.run(["true"], check=True, user=os.getuid())  # With `user` it is a fork, and no vfork.
    respond("200 OK", [("Content-Length", "2")])
    return [b"ok"]


if os.environ.get("NO_CTYPES"):
    sys.modules["ctypes"] = None  # type: ignore[assignment]
if os.environ.get("NO_PYTHON"):
    sys.base_prefix = os.devnull
if not os.environ.get("LAZY"):
    client()
if "AT_LOAD" in os.environ:
    record(int(os.environ["AT_LOAD"]))
if RECORDER not in (None, "thread"):
    for signal in range(4):
        uwsgi.register_signal(signal, RECORDER, record)
