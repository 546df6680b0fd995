"""Finds the files that the source's ended processes have left, and moves them into this one's folder. It waits for the disk, as `Folder` does."""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path

from ._clock import now_ms
from ._folder import FileGone, Folder, discard, names_in, sync_folder
from ._lock import is_held
from ._log import Log
from ._spool_file import SpoolFile

# A process of 0.6.0 has no lock. It touches its folder each second, and sets that time to zero when it closes.
_UNTOUCHED_MS = 5_000
_DRAFT_KEPT_S = 86_400


class Leftovers:
    def __init__(self, folder: Folder, log: Log) -> None:
        # Whether some are for a cluster that may be this client's, which no node has named yet.
        self.need_cluster = False
        self._folder = folder
        self._log = log
        self._name = re.compile(rf"({folder.stem.name}\.[0-9a-f]{{16}})(?:(\.lock)|@(.+))?")
        self._reported: set[Path] = set()
        # For each folder of 0.6.0: its time, and since when it has had that.
        self._watched: dict[Path, tuple[int, int]] = {}
        self._offered: set[Path] = set()

    def may_exist(self) -> bool:
        stem = self._folder.stem
        return any(map(self._name.fullmatch, names_in(stem.parent))) or bool(self._folders_without_locks())

    def adopt(self) -> Iterator[SpoolFile]:
        """Looks once at each of the source's folders. One that fails does not hide the others."""
        self._folder.tidy()
        spool, need_cluster = self._folder.stem.parent, False
        for match in filter(None, map(self._name.fullmatch, sorted(names_in(spool)))):
            path, (owner, is_lock, cluster), ours = spool / match[0], match.groups(), self._folder.cluster()
            with self._going_on():
                if not self._is_this_users(path) or is_held(spool / f"{owner}.lock") or is_lock:
                    continue
                if cluster in (None, ours) or not names_in(path):
                    yield from self._take_all(path)
                elif ours:
                    self._report(path, f"they are for another cluster than {ours}")
                else:
                    need_cluster = True
        self.need_cluster = need_cluster
        yield from self._adopt_without_locks()

    def _take_all(self, orphan: Path) -> Iterator[SpoolFile]:
        """The oldest first. Of two processes that move a file, one succeeds."""
        _finish_splits(orphan, time.time() + _DRAFT_KEPT_S)
        if (files := _files_in(orphan)) and not self._folder.exists():
            self._folder.make(out_of=orphan)
            # Another process may have moved some meanwhile.
            with contextlib.suppress(OSError):
                files = _files_in(self._folder.path)
            yield from files
            return
        for file in files:
            with contextlib.suppress(FileGone):
                yield self._folder.take(file._replace(left_in=orphan))
        with contextlib.suppress(OSError):
            orphan.rmdir()

    def _adopt_without_locks(self) -> Iterator[SpoolFile]:
        now, before, self._watched = now_ms(), self._watched, {}
        for path in self._folders_without_locks():
            with self._going_on():
                time_ns = path.stat().st_mtime_ns
                self._watched[path] = before[path] if path in before and before[path][0] == time_ns else (time_ns, now)
                if not self._is_this_users(path):
                    continue
                if time_ns == 0:
                    yield from self._take_all(path)
                elif now - self._watched[path][1] >= _UNTOUCHED_MS:
                    yield from self._take_from_silent(path)

    def _take_from_silent(self, folder: Path) -> Iterator[SpoolFile]:
        """Its process may only be stalled, and would then call the number of a file that it has lost settled. So such a file stays until it can be sent."""
        _finish_splits(folder, time.time() - _DRAFT_KEPT_S)
        if files := _files_in(folder):
            try:
                self._folder.make()
            except OSError:
                # The disk is full, and only sending makes room.
                yield from self._take_all(folder)
                return
        for file in files:
            if not file.sent_as:
                with contextlib.suppress(FileGone):
                    yield self._folder.take(file._replace(left_in=folder))
            elif folder / file.name not in self._offered:
                self._offered.add(folder / file.name)
                yield file._replace(left_in=folder)
        with contextlib.suppress(OSError):
            folder.rmdir()

    def _folders_without_locks(self) -> list[Path]:
        shared = self._folder.stem
        try:
            return [shared / name for name in names_in(shared) if re.fullmatch("[0-9a-f]{16}", name)]
        except PermissionError:
            self._report(shared, "it may not read them")
            return []

    def _is_this_users(self, path: Path) -> bool:
        user = path.lstat().st_uid
        if user != self._folder.user and path.suffix != ".lock":
            self._report(path, f"they belong to the user {user}")
        return user == self._folder.user

    def _report(self, path: Path, reason: str) -> None:
        if path not in self._reported and self._log.warn("does not send the spooled events in %s, since %s", path, reason):
            self._reported.add(path)

    @contextlib.contextmanager
    def _going_on(self) -> Iterator[None]:
        try:
            yield
        except (FileNotFoundError, FileGone):
            pass  # Another process was quicker.
        except OSError as failure:
            self._log.warn("cannot take over what another process has spooled: %s", failure)


def _files_in(folder: Path) -> list[SpoolFile]:
    return list(filter(None, map(SpoolFile.parse, sorted(names_in(folder)))))


def _finish_splits(folder: Path, drafts_before_s: float) -> None:
    """Finishes each split that was decided, and removes the other unfinished files from before that time."""
    names = set(names_in(folder))
    for name in names:
        with contextlib.suppress(FileNotFoundError):
            if (match := re.fullmatch(r"(.+)\.(.+)\.part", name)) and f"{match[2]}.split" in names:
                sync_folder(folder)
                os.rename(folder / name, folder / f"{match[1]}.new")
            elif name.endswith((".tmp", ".part")) and (folder / name).stat().st_mtime < drafts_before_s:
                discard(folder / name)
    for name in names:
        if name.endswith(".split"):
            sync_folder(folder)
            discard(folder / name)
