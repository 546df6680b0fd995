"""Which nodes a client may send to, and which it tries next."""

import contextlib
import random
from dataclasses import dataclass

from ._clock import now_ms
from ._settings import Address, Settings, parse_url
from ._wire import Greeting

_SHUN_MS = 30_000


@dataclass
class ClusterPin:
    """An address can pass to another cluster, or to a restored copy of this one, whose receipts are worthless."""

    cluster: str | None
    generation: int = 0

    def check(self, greeting: Greeting) -> None:
        if self.cluster not in (None, greeting.cluster):
            raise ConnectionError(f"it belongs to another cluster than {self.cluster}")
        if greeting.generation < self.generation:
            raise ConnectionError(f"it does not know generation {self.generation} of the voters")
        self.cluster, self.generation = greeting.cluster, greeting.generation


class Nodes:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._known = settings.nodes
        self._shunned_until_ms: dict[Address, int] = {}
        self._relapsed: set[Address] = set()
        self._preferred: list[Address] = []
        self.current = settings.nodes[0]

    def pick(self) -> Address:
        """Any node in good standing, so that a dead node's clients spread out; else each in turn."""
        if self._preferred:
            self.current = self._preferred.pop(0)
        elif trusted := [node for node in self._known if not self._is_shunned(node)]:
            self.current = random.SystemRandom().choice(trusted)
        else:
            self.current = min(self._known, key=self._shunned_until_ms.__getitem__)
        return self.current

    def greeted(self, urls: list[str]) -> None:
        self._known = list({*self._settings.nodes, *self._usable(urls)})
        self._preferred = []

    def failed(self) -> None:
        self._shunned_until_ms = {node: until for node, until in self._shunned_until_ms.items() if self._is_shunned(node)}
        self._relapsed = (self._relapsed | {self.current}) & self._shunned_until_ms.keys()
        self._shunned_until_ms[self.current] = now_ms() + _SHUN_MS
        self._preferred = [node for node in self._preferred if node != self.current]

    def hinted(self, url: str, *, by_receipt: bool) -> None:
        """A receipt shows that others reach the node, so it was only slow, unless it has failed this client again."""
        for node in self._usable([url]):
            forgiven = by_receipt and node not in self._relapsed
            if node != self.current and (forgiven or not self._is_shunned(node)):
                self._preferred = [node, self.current]

    def reconnect(self) -> None:
        self._preferred = self._preferred or [self.current]

    def wants_to_move(self) -> bool:
        return bool(self._preferred)

    def _is_shunned(self, node: Address) -> bool:
        return node in self._shunned_until_ms and now_ms() < self._shunned_until_ms[node]

    def _usable(self, urls: list[str]) -> list[Address]:
        """Never one of the other scheme, so that no node can lead the client into the clear."""
        nodes = []
        for url in urls if self._settings.discover_nodes else []:
            with contextlib.suppress(ValueError):
                nodes.append(parse_url(url))
        return [node for node in nodes if node.scheme == self.current.scheme]
