"""Sends request events to a Magpie cluster, each exactly once."""

from ._client import Client
from ._labels import Labels
from ._outbox import Stats

__all__ = ["Client", "Labels", "Stats"]
