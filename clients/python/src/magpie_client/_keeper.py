"""The thread that waits for the spool's disk, so that no other has to."""

import contextlib
import itertools
import os
import queue
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from ._clock import now_ms
from ._folder import Folder
from ._leftovers import Leftovers
from ._link import end_if_forked
from ._log import SENDING_THREAD, Log
from ._spool_file import SpoolFile

_LOOK_GAP_MS = 1_000
_FILES_AT_ONCE = 100

_Result = TypeVar("_Result")


class Keeper:
    """Runs jobs in order. Between them it adopts the files of processes that have ended.

    What waits is made only when the thread starts. Whether it must be gevent's is not known before.
    """

    def __init__(self, folder: Folder, log: Log, on_adopted: Callable[[SpoolFile], None]) -> None:
        self.leftovers = Leftovers(folder, log)
        self.has_looked = False
        self._folder = folder
        self._log = log
        self._on_adopted = on_adopted
        self._pid = os.getpid()
        self._jobs: queue.SimpleQueue[Callable[[], None]] | None = None
        self._starting = threading.Lock()
        self._in_turn: contextlib.AbstractContextManager[object] = contextlib.nullcontext()
        self._pool: Any = None
        self._is_released = False
        self._look_at_ms = 0
        self._look: Iterator[SpoolFile] | None = None

    def start(self) -> bool:
        if self._starting.acquire(blocking=False):
            self._jobs, self._in_turn, self._pool = queue.SimpleQueue(), threading.Lock(), _real_thread()
            if not start_thread(self._run):
                self._jobs = self._pool = None
                self._starting.release()
        return self.is_running()

    def is_running(self) -> bool:
        return self._jobs is not None

    def submit(self, job: Callable[[], None]) -> None:
        """No thread may start once the interpreter has begun to end, so the caller then runs the job."""
        if self.start() and self._jobs:
            self._jobs.put(job)
        else:
            self._attempt(job)

    def on_disk(self, call: Callable[..., _Result], *arguments: object) -> _Result:
        """Every call of the folder goes through here."""
        def outcome() -> Callable[[], _Result]:
            try:
                result = call(*arguments)
                return lambda: result
            except Exception as failure:
                return _raiser(failure)

        with self._in_turn:
            if self._is_released:
                raise OSError("the client has closed")
            give: Callable[[], _Result] = outcome() if self._pool is None else self._pool.apply(outcome)
        return give()

    def look_now(self) -> None:
        self._look_at_ms = 0
        self.submit(lambda: None)

    def stop(self, timeout: float) -> None:
        """Waits for the jobs so far, and leaves the folder to the next process."""
        released = threading.Event()

        def release() -> None:
            self._is_released = True
            self._folder.tidy()
            self._folder.release()

        def job() -> None:
            with contextlib.suppress(OSError):
                self.on_disk(release)
            released.set()

        if self._jobs and not self._is_released:
            self._jobs.put(job)
            released.wait(timeout)
        else:
            job()

    def _run(self) -> None:
        assert self._jobs
        self._attempt(lambda: self.on_disk(self._folder.check))
        while not self._is_released:
            job = self._adopt_some
            with contextlib.suppress(queue.Empty):
                job = self._jobs.get(timeout=0 if self._look else max(0, self._look_at_ms - now_ms()) / 1000)
            end_if_forked(self._pid)
            self._attempt(job)
        if self._pool is not None:
            self._pool.kill()

    def _adopt_some(self) -> None:
        """A few files at a time, so that a large folder holds up no job."""
        if not self._look:
            self._look_at_ms, self.has_looked = now_ms() + _LOOK_GAP_MS, False
        adoption = self._look or self.leftovers.adopt()
        files: list[SpoolFile] = []
        try:
            self.on_disk(files.extend, itertools.islice(adoption, _FILES_AT_ONCE))
        finally:
            for file in files:
                self._on_adopted(file)
            self._look = adoption if len(files) == _FILES_AT_ONCE else None
            self.has_looked = not self._look

    def _attempt(self, job: Callable[[], None]) -> None:
        try:
            job()
        except Exception as failure:
            self._log.warn("cannot use its spool: %s", failure)


def _raiser(failure: Exception) -> Callable[[], Any]:
    """gevent would print what its pool's thread raises."""
    def fail() -> None:
        raise failure

    return fail


def _real_thread() -> Any:
    """Under gevent a thread is a greenlet, and its wait for the disk would hold up all others."""
    monkey = sys.modules.get("gevent.monkey")
    if monkey and monkey.is_module_patched("threading"):
        return __import__("gevent.threadpool").threadpool.ThreadPool(1)
    return None


def off_the_loop(call: Callable[[], None]) -> None:
    if (pool := _real_thread()) is not None:
        pool.apply(call)
        pool.kill()
    else:
        call()


def start_thread(run: Callable[[], None]) -> threading.Thread | None:
    thread = threading.Thread(target=run, name=SENDING_THREAD, daemon=True)
    try:
        thread.start()
    except RuntimeError:
        return None
    return thread
