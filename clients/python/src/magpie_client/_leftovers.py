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
        self._offered: dict[Path, set[str]] = {}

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
        files = _files_in(orphan)
        if files and not self._folder.exists() and orphan not in self._offered and self._folder.try_to_make(out_of=orphan):
            # Another process may have moved some meanwhile.
            with contextlib.suppress(OSError):
                files = _files_in(self._folder.path)
            yield from files
        else:
            yield from self._take_each(orphan, files, leaves_sent=False)

    def _take_each(self, folder: Path, files: list[SpoolFile], *, leaves_sent: bool) -> Iterator[SpoolFile]:
        """Those that stay where they are, as all do on a full disk, are offered once. The backlog takes each when it can send it."""
        files = [file._replace(left_in=folder) for file in files if file.name not in self._offered.get(folder, ())]
        has_room = bool(files) and self._folder.try_to_make()
        for file in files:
            if has_room and not (leaves_sent and file.sent_as):
                with contextlib.suppress(FileGone):
                    yield self._folder.take(file)
            else:
                self._offered.setdefault(folder, set()).add(file.name)
                yield file
        with contextlib.suppress(OSError):
            folder.rmdir()
            self._offered.pop(folder, None)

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
        yield from self._take_each(folder, _files_in(folder), leaves_sent=True)

    def _folders_without_locks(self) -> list[Path]:
        shared = self._folder.stem
        try:
            return [shared / name for name in names_in(shared) if re.fullmatch("[0-9a-f]{16}", name)]
        except PermissionError:
            self._report(shared, "it may not read them")
            return []

    def _is_this_users(self, path: Path) -> bool:
        user, ours = path.lstat().st_uid, self._folder.user()
        if user != ours and path.suffix != ".lock":
            self._report(path, f"they belong to the user {user}")
        return user == ours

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
