"""The thread that waits for the spool's disk, so that no other has to."""

import contextlib
import os
import queue
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from ._clock import now_ms
from ._folder import Folder
from ._link import end_if_forked
from ._log import SENDING_THREAD, Log
from ._spool_file import SpoolFile

_CHORE_GAP_MS = 1_000


class Keeper:
    """Runs jobs in order. Between them it shows that this process is alive, and adopts the files of those that are not."""

    def __init__(self, folder: Folder, log: Log, on_adopted: Callable[[SpoolFile], None]) -> None:
        self._folder = folder
        self._log = log
        self._on_adopted = on_adopted
        self._pid = os.getpid()
        self._jobs: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._starting = threading.Lock()
        self._released = threading.Event()
        self._chores_at_ms = 0
        self._adoption: Iterator[SpoolFile] | None = None

    def start(self) -> bool:
        if self._starting.acquire(blocking=False) and not start_thread(self._run):
            self._starting.release()
        return self._starting.locked()

    def submit(self, job: Callable[[], None]) -> None:
        """No thread may start once the interpreter has begun to end, so the caller then runs the job."""
        if self.start():
            self._jobs.put(job)
        else:
            self._attempt(job)

    def stop(self, timeout: float) -> None:
        """Waits for the jobs so far, and leaves the folder to the next process."""
        if self._starting.locked():
            self._jobs.put(self._release)
            self._released.wait(timeout)
        else:
            self._release()

    def _release(self) -> None:
        self._folder.release()
        self._released.set()

    def _run(self) -> None:
        while not self._released.is_set():
            job = self._adopt_next
            with contextlib.suppress(queue.Empty):
                job = self._jobs.get(timeout=0 if self._adoption else max(0, self._chores_at_ms - now_ms()) / 1000)
            end_if_forked(self._pid)
            if now_ms() >= self._chores_at_ms:
                self._chores_at_ms = now_ms() + _CHORE_GAP_MS
                self._folder.show_life()
                self._adoption = self._adoption or (file for orphan in self._folder.orphans() for file in self._adopt(orphan))
            self._attempt(job)

    def _adopt(self, orphan: Path) -> Iterator[SpoolFile]:
        try:
            yield from self._folder.adopt(orphan)
        except OSError as failure:
            self._log.warn("cannot take over what another process has spooled: %s", failure)

    def _adopt_next(self) -> None:
        """One file at a time, so that a large folder holds up no job."""
        if self._adoption and (file := next(self._adoption, None)):
            self._on_adopted(file)
        else:
            self._adoption = None

    def _attempt(self, job: Callable[[], None]) -> None:
        try:
            job()
        except Exception as failure:
            self._log.warn("cannot use its spool: %s", failure)


def start_thread(run: Callable[[], None]) -> bool:
    try:
        threading.Thread(target=run, name=SENDING_THREAD, daemon=True).start()
    except RuntimeError:
        return False
    return True
