"""Sends request events to a Magpie cluster, each exactly once."""

from ._client import Client
from ._outbox import Stats

__all__ = ["Client", "Stats"]
