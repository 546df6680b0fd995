"""A node that keeps what it is sent, and answers as the test says."""

import contextlib
import socket
import threading
import time
from typing import NamedTuple

from magpie_client._bytes import Reader, signed, sized, unsigned


class Received(NamedTuple):
    session: str
    sequence: int
    settled_below: int
    stamp_ms: int
    watermark_ms: int
    events: int
    body: bytes  # from the regions on, which is what a node compares

    @property
    def name(self):
        return self.session, self.sequence, self.stamp_ms


def receipt(batch):
    return b"\1" + signed(batch.sequence) + b"\0" + unsigned(batch.events) + b"\0"


def refusal(batch, status, field=""):
    return b"\2" + signed(batch.sequence) + b"\0" + unsigned(status) + sized(field.encode()) + sized(b"as the test says")


class StubNode:
    """It hangs up at once until `answer` is set. That function gives None for silence."""

    def __init__(self):
        self.answer = None
        self.batches = []
        self._port = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._port.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._port.shutdown(socket.SHUT_RDWR)
        self._port.close()

    def with_events(self):
        return [batch for batch in self.batches if batch.events]

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(self._port.accept()[0],), daemon=True).start()

    def _serve(self, connection):
        def send(payload):
            connection.sendall(len(payload).to_bytes(4, "big") + payload)

        with contextlib.suppress(OSError), connection, connection.makefile("rb") as stream:
            if self.answer and stream.read(5):
                send(b"\0" + unsigned(3_600_000) + b"\0" + signed(time.time_ns() // 1_000_000) + sized(b"c") + b"\0\0\6")
                while length := int.from_bytes(stream.read(4), "big"):
                    self.batches.append(batch := _read_batch(Reader(stream.read(length))))
                    if reply := self.answer(batch):
                        send(reply)


def _read_batch(reader):
    _, _, session = reader.unsigned(), reader.text(), reader.text()
    head = reader.unsigned(), reader.unsigned(), reader.signed(), reader.signed()
    _, _, body = reader.unsigned(), reader.unsigned(), reader.rest()
    reader = Reader(body)
    for _ in range(reader.unsigned()):
        reader.unsigned(), reader.text()
    return Received(session, *head, reader.unsigned(), body)
