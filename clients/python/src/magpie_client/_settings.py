"""A client's settings, and the checks that they must pass."""

import os
import re
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from ._labels import LabelCache

FilePath = str | os.PathLike[str]

_PORTS = {"http": 80, "https": 443}
_TOKEN = re.compile(r"magpie_[\w-]{43}(?![\w-])")


class Address(NamedTuple):
    scheme: str
    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.host} port {self.port}"


def _refuse_token(value: object, what: str) -> None:
    """Any other error would repeat the value."""
    if _TOKEN.search(str(value)):
        raise ValueError(f"a token was given in {what}")


def parse_url(url: str) -> Address:
    parts = urlsplit(url)
    if parts.username is not None:
        raise ValueError(f"the URL of {parts.hostname} has a user's name, but nodes take only tokens")
    _refuse_token(url, "a URL")
    if parts.scheme not in _PORTS or not parts.hostname or parts.path.strip("/") or parts.query or parts.fragment:
        raise ValueError(f"{url!r} is not a URL like http://127.0.0.1:7401")
    return Address(parts.scheme, parts.hostname, parts.port or _PORTS[parts.scheme])


class Credentials:
    """For a secured cluster. The files are read for each connection, so they can be replaced without a restart."""

    def __init__(self, ca: FilePath | None, token: str | None, token_file: FilePath | None) -> None:
        if token is None and token_file is None:
            token, token_file = os.environ.get("MAGPIE_TOKEN") or None, os.environ.get("MAGPIE_TOKEN_FILE")
        ca = ca or os.environ.get("MAGPIE_CA")
        _refuse_token((ca, token_file), "place of a file's name")
        self._ca = Path(ca).absolute() if ca else None
        self._token = token
        self._token_file = Path(token_file).absolute() if token_file else None
        for file, read in (self._ca, self.context), (self._token_file, self.token):
            try:
                read()
            except (OSError, UnicodeError) as failure:
                raise ValueError(f"{file} cannot be read: {failure}") from failure

    def context(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self._ca)

    def token(self) -> str | None:
        text = self._token_file.read_text("utf-8-sig") if self._token is None and self._token_file else self._token
        if text is None:
            return None
        if not re.fullmatch("[!-~]{1,1024}", text.strip()):
            raise ValueError(f"{self._token_file if self._token is None else 'what was given'} is not a token")
        return text.strip()


@dataclass(frozen=True)
class Settings:
    source: str
    nodes: list[Address]
    credentials: Credentials | None
    max_pending: int
    batch_interval_ms: int
    discover_nodes: bool
    labels: LabelCache = field(default_factory=lambda: LabelCache(None))
    spool: Path | None = None  # the stem of the source's names in it
    spool_bytes: int = 0
