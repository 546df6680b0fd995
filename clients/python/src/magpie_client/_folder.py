"""The spool's files. Every call here waits for the disk.

Each process has a folder of its own, beside those of the source's other processes. A file changes its state or its folder
by one rename, which has one winner. So there are no locks, and a wrong guess that a process is dead counts no event twice.
"""

import contextlib
import errno
import hashlib
import os
import re
import secrets
from collections.abc import Iterator
from pathlib import Path

from ._clock import now_ms
from ._settings import FilePath
from ._spool_file import BatchName, Content, SpoolFile

_OWNER = re.compile("[0-9a-f]{16}")
# A folder whose time has not changed for so long has no live owner.
_ORPHANED_MS = 5_000
_MIN_MEASURE_GAP_MS = 1_000
_MAX_MEASURE_GAP_MS = 30_000


class FileGone(Exception):
    """Another process may have the file, so this one must not send its events under a new name."""


def shared_folder(spool: FilePath, source: str) -> Path:
    """Call it when the client is made. uWSGI runs exit handlers after OpenSSL's own, and a hash then crashes the process."""
    return Path(spool).absolute() / f"python-{hashlib.sha256(source.encode()).hexdigest()[:16]}"


class Folder:
    def __init__(self, shared: Path, most_bytes: int) -> None:
        self._shared = shared
        self.path = self._shared / secrets.token_hex(8)
        self._most_bytes = most_bytes
        self._is_new = False
        self._used_bytes = 0
        self._measure_at_ms = 0
        # For each other folder: its time, and since when it has had that.
        self._watched: dict[Path, tuple[int, int]] = {}

    def write(self, content: Content, sent_as: BatchName | None) -> SpoolFile:
        """If it raises there is no file. The caller syncs the folder."""
        self._check_room(1)
        data = content.encode()
        file = SpoolFile.for_content(data, len(content.events), sent_as)
        self._check_room(file.disk_bytes)
        with self._draft(f"{file.id}.tmp", data) as draft:
            os.rename(draft, self.path / file.name)
        self._used_bytes += file.disk_bytes
        return file

    def read(self, file: SpoolFile) -> Content:
        with _or_gone():
            return Content.decode((self.path / file.name).read_bytes(), file)

    def rename(self, file: SpoolFile, sent_as: BatchName | None) -> SpoolFile:
        renamed = file._replace(sent_as=sent_as)
        with _or_gone():
            os.rename(self.path / file.name, self.path / renamed.name)
        return renamed

    def remove(self, file: SpoolFile) -> None:
        """A file that stays behind is only sent again under its name."""
        _discard(self.path / file.name)

    def sync(self) -> None:
        """A new folder's parents are synced only here, so that a slow disk gets the first file sooner."""
        with _or_gone():
            if self._is_new:
                _sync_folder(self._shared.parent)
                _sync_folder(self._shared)
                self._is_new = False
            _sync_folder(self.path)

    def replace(self, file: SpoolFile, parts: list[Content]) -> list[SpoolFile | None]:
        """Puts the events that a final answer left over in the place of their batch. A part that cannot be written has None.

        If it raises, the parts must not be sent. Renaming the batch to TOKEN.split decides for all of them, and whoever adopts that file finishes the job.
        """
        if not parts:
            self.remove(file)
            return []
        if len(parts[0].events) == file.events:
            return [self.rename(file, None)]
        token = secrets.token_hex(8)
        files = [self._write_part(part, token) for part in parts]
        marker = self.path / f"{token}.split"
        with _or_gone():
            os.rename(self.path / file.name, marker)
            self.sync()
            for part in filter(None, files):
                os.rename(self.path / f"{part.id}.{token}.part", self.path / part.name)
            self.sync()
        _discard(marker)
        return files

    def _write_part(self, content: Content, token: str) -> SpoolFile | None:
        data = content.encode()
        file = SpoolFile.for_content(data, len(content.events), None)
        with contextlib.suppress(OSError), self._draft(f"{file.id}.{token}.part", data):
            return file
        return None

    @contextlib.contextmanager
    def _draft(self, name: str, data: bytes) -> Iterator[Path]:
        """Gives a synced file, which a failure removes."""
        self._make()
        path = self.path / name
        try:
            with open(path, "xb") as out:
                out.write(data)
                out.flush()
                os.fsync(out.fileno())
            yield path
        except BaseException:
            _discard(path)
            raise

    def _make(self) -> None:
        if not self.path.is_dir():
            for folder in self._shared.parent, self._shared, self.path:
                folder.mkdir(0o700, parents=True, exist_ok=True)
            self._is_new = True

    def _check_room(self, more_bytes: int) -> None:
        """Measuring lists all the source's folders, so it gets a hundredth of the time."""
        if (began_ms := now_ms()) >= self._measure_at_ms:
            files = (SpoolFile.parse(name) for folder in (self.path, *self.others()) for name in _names_in(folder))
            self._used_bytes = sum(file.disk_bytes for file in files if file)
            self._measure_at_ms = now_ms() + min(max(100 * (now_ms() - began_ms), _MIN_MEASURE_GAP_MS), _MAX_MEASURE_GAP_MS)
        if self._used_bytes + more_bytes > self._most_bytes:
            raise OSError(f"it has reached its limit of {self._most_bytes} bytes")

    def show_life(self) -> None:
        with contextlib.suppress(OSError):
            os.utime(self.path)

    def release(self) -> None:
        """Lets the next process adopt what is left at once."""
        with contextlib.suppress(OSError):
            os.utime(self.path, (0, 0))
            os.rmdir(self.path)

    def others(self) -> list[Path]:
        return [self._shared / name for name in _names_in(self._shared) if name != self.path.name and _OWNER.fullmatch(name)]

    def orphans(self) -> list[Path]:
        """No two clocks are compared, since a folder's time only has to change."""
        now, before, self._watched = now_ms(), self._watched, {}
        for folder in self.others():
            with contextlib.suppress(OSError):
                time_ns = folder.stat().st_mtime_ns
                self._watched[folder] = before[folder] if folder in before and before[folder][0] == time_ns else (time_ns, now)
        return [folder for folder, (time_ns, since_ms) in self._watched.items() if time_ns == 0 or now - since_ms >= _ORPHANED_MS]

    def adopt(self, orphan: Path) -> Iterator[SpoolFile]:
        """Moves each of its files that no other process takes first, the oldest first."""
        try:
            self._make()
        except OSError:
            # A full disk has no room for another folder.
            os.utime(orphan)
            os.rename(orphan, self.path)
            orphan = self.path
        _clear_drafts(orphan)
        for file in filter(None, map(SpoolFile.parse, sorted(_names_in(orphan)))):
            try:
                os.rename(orphan / file.name, self.path / file.name)
            except FileNotFoundError:
                continue
            yield file
        with contextlib.suppress(OSError):
            os.rmdir(orphan)


def _clear_drafts(folder: Path) -> None:
    """Finishes each split that was decided, and removes all other unfinished files."""
    names = set(_names_in(folder))
    for name in names:
        if match := re.fullmatch(r"(.+)\.(.+)\.part", name):
            if f"{match[2]}.split" in names:
                with contextlib.suppress(FileNotFoundError):
                    _sync_folder(folder)
                    os.rename(folder / name, folder / f"{match[1]}.new")
            else:
                _discard(folder / name)
    for name in names:
        if name.endswith((".tmp", ".split")):
            _discard(folder / name)


def _names_in(folder: Path) -> list[str]:
    try:
        return os.listdir(folder)
    except (OSError, ValueError):
        return []


def _discard(path: Path) -> None:
    with contextlib.suppress(OSError):
        os.unlink(path)


def _sync_folder(folder: Path) -> None:
    """Windows and some file systems have no such call."""
    if os.name == "nt":
        return
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as failure:
        if failure.errno not in (errno.EINVAL, errno.ENOTSUP):
            raise
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def _or_gone() -> Iterator[None]:
    try:
        yield
    except (FileNotFoundError, NotADirectoryError) as failure:
        raise FileGone("its file has been removed, or taken by another process") from failure
