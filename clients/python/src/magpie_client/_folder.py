"""This process's files in the spool. Every call here waits for the disk, and only one thread at a time may make any.

A process has a folder and a lock for as long as it has files. A file changes its state by one rename. docs/design/spool.md has the names.
"""

import contextlib
import errno
import functools
import hashlib
import itertools
import math
import os
import re
import secrets
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ._clock import now_ms
from ._lock import Lock
from ._log import Log
from ._nodes import ClusterPin
from ._settings import FilePath
from ._spool_file import BatchName, Content, SpoolFile

_MIN_MEASURE_GAP_MS = 1_000
_MAX_MEASURE_GAP_MS = 30_000
_RETRY_S = 0.25
_TRIES = 3


class FileGone(Exception):
    """Something else has removed the file."""


def stem_of(spool: FilePath, source: str) -> Path:
    """Call it when the client is made. uWSGI runs exit handlers after OpenSSL's own, and a hash then crashes the process."""
    return Path(spool).absolute() / f"python-{hashlib.sha256(source.encode()).hexdigest()[:16]}"


class Folder:
    def __init__(self, stem: Path, most_bytes: int, pin: ClusterPin, log: Log) -> None:
        """The names of all the source's folders and locks begin with the stem."""
        self.stem = stem
        self.path = self._new_path()
        # How the file system has seen each user that this process has run as.
        self._users: dict[int, int] = {}
        self._most_bytes = most_bytes
        self._pin = pin
        self._log = log
        self._lock: Lock | None = None
        self._locked_as = _user()
        self._is_checked = False
        self._was_disturbed = False
        # The other folders that the next sync must cover.
        self._changed: set[Path] = set()
        self._settled: list[SpoolFile] = []
        self._used_bytes = 0
        self._measure_at_ms = 0

    def cluster(self) -> str | None:
        """As folders' names have it."""
        return self._pin.cluster and re.sub("[^A-Za-z0-9_-]", "_", self._pin.cluster)[:64]

    def user(self) -> int:
        return self._users.get(_user(), _user())

    def check(self) -> None:
        """Raises unless files can be locked, written and synced. It leaves nothing behind, since workers may run as another user."""
        missing = [folder for folder in self.stem.parents if not folder.exists()]
        try:
            discard(self._draft("trial.tmp", b"0"))
            self.sync()
            self._is_checked = True
        finally:
            self.tidy()
            with contextlib.suppress(OSError):
                for folder in missing:
                    folder.rmdir()

    def write(self, content: Content, sent_as: BatchName | None, is_wanted: Callable[[], bool] = lambda: True) -> SpoolFile | None:
        """If it raises there is no file, nor if that is not wanted once its bytes are synced. The caller syncs the folder."""
        if not self._is_checked:
            self.check()
        self._check_room(1)
        data = content.encode()
        file = SpoolFile.for_content(data, len(content.events), sent_as)
        self._check_room(file.disk_bytes)
        draft = self._draft(f"{file.id}.tmp", data)
        try:
            if is_wanted():
                _move(draft, self._path_of(file))
                self._used_bytes += file.disk_bytes
                return file
        except BaseException:
            discard(draft)
            raise
        discard(draft)
        return None

    def read(self, file: SpoolFile) -> Content:
        with _or_gone():
            return Content.decode(self._path_of(file).read_bytes(), file)

    def rename(self, file: SpoolFile, sent_as: BatchName | None) -> SpoolFile:
        """If it raises, the file has its old name. The caller syncs the folder."""
        self._note_cluster()
        renamed = file._replace(sent_as=sent_as)
        _move(self._path_of(file), self._path_of(renamed))
        return renamed

    def make_new(self, file: SpoolFile) -> SpoolFile:
        """For a batch that no try can have saved. It returns once that is durable, however long the disk fails."""
        renamed = file._replace(sent_as=None)
        self._changed.update(filter(None, [file.left_in]))
        self._persist(functools.partial(_move, self._path_of(file), self._path_of(renamed)))
        self._persist(self.sync)
        return renamed

    def remove(self, file: SpoolFile) -> None:
        """If that fails, `tidy` tries again. A file that stays behind is only sent again under its name."""
        try:
            self._path_of(file).unlink(missing_ok=True)
        except OSError:
            self._settled.append(file)

    def sync(self) -> None:
        """A new folder's parent is synced only here, so that a slow disk gets the first file sooner."""
        self._note_cluster()
        if self._lock:
            with _or_gone():
                sync_folder(self.path)
        for folder in list(self._changed):
            with contextlib.suppress(FileNotFoundError):
                sync_folder(folder)
            self._changed.remove(folder)

    def settle(self, file: SpoolFile, parts: list[Content]) -> list[SpoolFile | None]:
        """Puts the events that a final answer left over in the place of their batch, as `replace` does."""
        if not parts:
            self.remove(file)
            return []
        return [self.make_new(file)] if len(parts[0].events) == file.events else self.replace(file, parts)

    def replace(self, file: SpoolFile, parts: list[Content]) -> list[SpoolFile | None]:
        """Puts new files in the place of one whose events no try can save. A part that cannot be written has None, and memory must keep it.

        Renaming the file to TOKEN.split decides for all parts, and whoever adopts that finishes the job. It returns as `make_new` does.
        """
        if file.left_in:
            raise OSError("the disk has no room to split a batch")
        token = secrets.token_hex(8)
        files = [self._write_part(part, token) for part in parts]
        try:
            self._persist(self.sync)
            self._persist(functools.partial(_move, self._path_of(file), self.path / f"{token}.split"))
        except FileGone:
            for part in filter(None, files):
                discard(self.path / f"{part.id}.{token}.part")
            raise
        self._persist(self.sync)
        for part in filter(None, files):
            # If something else has removed it, that shows when it is to be sent.
            with contextlib.suppress(FileGone):
                self._persist(functools.partial(_move, self.path / f"{part.id}.{token}.part", self._path_of(part)))
        self._persist(self.sync)
        self._persist(functools.partial((self.path / f"{token}.split").unlink, missing_ok=True))
        return files

    def _write_part(self, content: Content, token: str) -> SpoolFile | None:
        """It may exceed the spool's limit."""
        data = content.encode()
        file = SpoolFile.for_content(data, len(content.events), None)
        try:
            self._persist(functools.partial(self._draft, f"{file.id}.{token}.part", data), _TRIES)
        except OSError:
            return None
        return file

    def _persist(self, step: Callable[[], object], tries: float = math.inf) -> None:
        """To the rest of the client, a disk that fails here is one that is slow."""
        for count in itertools.count(1):
            try:
                step()
                return
            except OSError as failure:
                self._log.warn("cannot use its spool: %s", failure)
                if count >= tries:
                    raise
                if tries == math.inf and self._leave_if_user_changed():
                    raise FileGone("their file is another user's") from failure
            time.sleep(_RETRY_S)

    def _draft(self, name: str, data: bytes) -> Path:
        """Gives a synced file."""
        self.make()
        path = self.path / name
        try:
            with open(path, "wb") as out:
                out.write(data)
                out.flush()
                os.fsync(out.fileno())
        except BaseException:
            discard(path)
            raise
        return path

    def _check_room(self, more_bytes: int) -> None:
        """Measuring lists all the source's folders, so it gets a hundredth of the time."""
        if (began_ms := now_ms()) >= self._measure_at_ms:
            folders = [self.stem.parent / name for name in names_in(self.stem.parent) if name.startswith(f"{self.stem.name}.")]
            self._used_bytes = sum(map(_bytes_in, folders))
            self._measure_at_ms = now_ms() + min(max(100 * (now_ms() - began_ms), _MIN_MEASURE_GAP_MS), _MAX_MEASURE_GAP_MS)
        if self._used_bytes + more_bytes > self._most_bytes:
            raise OSError(f"it has reached its limit of {self._most_bytes} bytes")

    def exists(self) -> bool:
        return self._lock is not None

    def is_undisturbed(self) -> bool:
        """Whether no other process can have taken a file, so that one which is gone was deleted."""
        return not self._was_disturbed and (self._lock is None or os.path.exists(self._lock.path))

    def make(self, out_of: Path | None = None) -> None:
        """Unless it exists. To make it out of another folder takes no room on the disk."""
        self._leave_if_user_changed()
        if self._lock and not self.path.is_dir():
            self.release()
        if not self._lock:
            self._locked_as = _user()
            self._lock = self._new_lock()
            self._users[self._locked_as] = self._lock.user
            self.path = self._with_cluster(self._lock.path.with_suffix(""))
            self._changed.add(self.stem.parent)
            try:
                if out_of:
                    _move(out_of, self.path)
                else:
                    self.path.mkdir(0o700)
            except BaseException:
                self.release()
                raise
        self._note_cluster()

    def try_to_make(self, out_of: Path | None = None) -> bool:
        try:
            self.make(out_of)
        except OSError:
            return False
        return True

    def _new_lock(self) -> Lock:
        def attempt() -> Lock:
            self.stem.parent.mkdir(0o700, parents=True, exist_ok=True)
            # Nobody would find files in a folder that cannot be listed.
            os.scandir(self.stem.parent).close()
            return Lock(Path(f"{self._new_path()}.lock"), Path(f"{self._new_path()}.lock"))

        for _ in range(_TRIES):
            with contextlib.suppress(FileNotFoundError, BlockingIOError):
                return attempt()
        return attempt()

    def _note_cluster(self) -> None:
        """It comes before any file says that it was sent."""
        if self._lock and (path := self._with_cluster(self._lock.path.with_suffix(""))) != self.path:
            self._changed.add(self.stem.parent)
            with contextlib.suppress(FileGone):
                _move(self.path, path)
            self.path = path

    def take(self, file: SpoolFile) -> SpoolFile:
        """Moves it here from another process's folder. On a disk that has no room for a lock it stays, and is sent from there."""
        assert file.left_in
        self._changed.update((file.left_in, self.stem.parent))
        if not self.try_to_make():
            return file
        taken = file._replace(left_in=None)
        _move(self._path_of(file), self._path_of(taken))
        return taken

    def tidy(self) -> None:
        """Gives the folder up if it is empty."""
        self._leave_if_user_changed()
        if self._lock:
            settled, self._settled = self._settled, []
            for file in settled:
                self.remove(file)
            with contextlib.suppress(OSError):
                self._note_cluster()
                self.path.rmdir()
                self.release()

    def release(self) -> None:
        """Leaves what is there to the next process."""
        self._was_disturbed = not self.is_undisturbed()
        if self._lock:
            self._lock.release()
        self._lock = None

    def _leave_if_user_changed(self) -> bool:
        """The files stay for a process of the former user, so they count as taken, and memory does not send them too."""
        if not self._lock or self._locked_as == _user():
            return False
        self.release()
        self._was_disturbed = True
        self._changed &= {self.stem.parent}
        self.path = self._new_path()
        return True

    def _new_path(self) -> Path:
        return Path(f"{self.stem}.{secrets.token_hex(8)}")

    def _with_cluster(self, path: Path) -> Path:
        return Path(f"{path}@{cluster}") if (cluster := self.cluster()) else path

    def _path_of(self, file: SpoolFile) -> Path:
        return (file.left_in or self.path) / file.name


def _user() -> int:
    return os.geteuid() if hasattr(os, "geteuid") else 0


def names_in(folder: Path) -> list[str]:
    """A folder that cannot be read does not pass for an empty one."""
    try:
        return os.listdir(folder)
    except (FileNotFoundError, NotADirectoryError):
        return []


def _bytes_in(folder: Path) -> int:
    try:
        return sum(file.disk_bytes for file in map(SpoolFile.parse, names_in(folder)) if file)
    except PermissionError:
        return 0


def discard(path: Path) -> None:
    with contextlib.suppress(OSError):
        os.unlink(path)


def _move(source: Path, target: Path) -> None:
    """A rename that reports an error may have happened."""
    with _or_gone():
        try:
            os.rename(source, target)
        except OSError:
            if not _is_there(target):
                raise


def _is_there(path: Path) -> bool:
    """It waits for a disk that cannot tell. To guess could count a batch twice."""
    while True:
        try:
            os.lstat(path)
            return True
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            return False
        except OSError:
            time.sleep(_RETRY_S)


def sync_folder(folder: Path) -> None:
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
        raise FileGone("something else has removed their file") from failure
