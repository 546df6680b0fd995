"""The spool's files, and how they pass between processes."""

import errno
import itertools
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from magpie_client import _leftovers
from magpie_client._folder import FileGone, Folder, stem_of
from magpie_client._leftovers import Leftovers
from magpie_client._nodes import ClusterPin
from magpie_client._spool_file import BatchName, Content

SENT_AS = BatchName("0123456789abcdef", 7, 1000, 6)


class Killed(BaseException):
    pass


def content(*latencies_us):
    return Content([(0, 1000, b"acct", b"eu", latency_us, False, 0, None) for latency_us in latencies_us])


def adopt(heir):
    return list(Leftovers(heir, mock.Mock()).adopt())


class FolderTest(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.spool = Path(folder.name)

    def folder(self, source="api-17", most_bytes=1 << 20):
        folder = Folder(stem_of(self.spool, source), most_bytes, ClusterPin(None), mock.Mock())
        self.addCleanup(folder.release)
        return folder

    def test_a_kill_at_any_step_of_a_split_leaves_the_batch_or_all_its_parts(self):
        outcomes = set()
        for last_step in range(14):
            owner, heir, steps = self.folder(str(last_step)), self.folder(str(last_step)), itertools.count()
            file = owner.write(content(1, 2, 3), SENT_AS)

            def deadly(call):
                def step(*arguments):
                    if next(steps) >= last_step:
                        raise Killed
                    return call(*arguments)
                return step

            try:
                with mock.patch.multiple(os, rename=deadly(os.rename), unlink=deadly(os.unlink), fsync=deadly(os.fsync)):
                    owner.settle(file, [content(1), content(2, 3)])
                outcomes.add("finished")
            except Killed:
                pass
            owner.release()
            outcomes.add(frozenset((file.sent_as, *(event[4] for event in heir.read(file).events)) for file in adopt(heir)))
            self.assertFalse(owner.path.exists())
        self.assertEqual(outcomes, {frozenset({(SENT_AS, 1, 2, 3)}), frozenset({(None, 1), (None, 2, 3)}), "finished"})

    def test_an_owner_whose_lock_was_deleted_cannot_rename_or_split_what_was_adopted(self):
        owner, heir = self.folder(), self.folder()
        file = owner.write(content(1, 2), SENT_AS)
        next(self.spool.glob("*.lock")).unlink()
        self.assertEqual(adopt(heir), [file])
        for parts in [content(1, 2)], [content(1), content(2)]:
            self.assertRaises(FileGone, owner.settle, file, parts)
        self.assertFalse(owner.is_undisturbed())
        self.assertEqual(adopt(heir), [])

    def test_a_folder_is_an_orphan_only_once_its_lock_has_ended(self):
        alive, released, foreign, heir = self.folder(), self.folder(), self.folder("api-18"), self.folder()
        _, file, _ = [folder.write(content(1), None) for folder in (alive, released, foreign)]
        os.utime(alive.path, (0, 0))
        released.release()
        foreign.release()
        self.assertEqual(adopt(heir), [file])

    def test_a_forked_child_does_not_keep_its_parents_lock(self):
        (parent_reads, child_writes), (child_reads, parent_writes) = os.pipe(), os.pipe()
        if not (owner := os.fork()):
            os.close(parent_writes)
            self.folder().write(content(1), None)
            if not os.fork():
                os.write(child_writes, b"!")
                os.read(child_reads, 1)
            os._exit(0)
        for descriptor in parent_reads, child_writes, child_reads, parent_writes:
            self.addCleanup(os.close, descriptor)
        os.waitpid(owner, 0)
        os.read(parent_reads, 1)
        self.assertEqual(len(adopt(self.folder())), 1)

    def test_a_silent_process_without_a_lock_keeps_its_drafts_and_until_they_can_be_sent_its_sent_files(self):
        old, heir = self.folder(), self.folder()
        new, sent = old.write(content(1), None), old.write(content(2), SENT_AS)
        old.release()
        old.stem.mkdir()
        silent = old.path.rename(old.stem / "0123456789abcdef")
        (silent / "slow.tmp").touch()
        leftovers = Leftovers(heir, mock.Mock())
        for time_ms, expected in (0, set()), (4_999, set()), (5_000, {new, sent._replace(left_in=silent)}), (6_000, set()), (60_000, set()):
            with mock.patch.object(_leftovers, "now_ms", return_value=time_ms):
                self.assertEqual(set(leftovers.adopt()), expected)
        self.assertCountEqual(os.listdir(silent), ["slow.tmp", sent.name])

    def test_the_limit_covers_all_of_a_sources_processes(self):
        self.folder().write(content(1), None)
        folder = self.folder(most_bytes=2 * 4096)
        folder.write(content(2), None)
        self.assertRaisesRegex(OSError, "limit", folder.write, content(3), None)

    def test_a_full_disk_leaves_no_draft_and_can_still_be_drained(self):
        owner, heir = self.folder(), self.folder()
        file = owner.write(content(1), None)
        no_room, mkdir = OSError(errno.ENOSPC, "no room"), os.mkdir
        with mock.patch.object(os, "fsync", side_effect=no_room):
            self.assertRaises(OSError, owner.write, content(2), None)
        self.assertEqual(os.listdir(owner.path), [file.name])
        owner.release()
        with mock.patch.object(os, "mkdir", lambda path, mode: mkdir(path) if os.path.exists(path) else mock.Mock(side_effect=no_room)()):
            self.assertEqual([heir.read(file).events[0][4] for file in adopt(heir)], [1])

    def test_a_rename_that_reports_an_error_and_has_happened_gives_its_file(self):
        folder, rename, lstat, failure = self.folder(), os.rename, os.lstat, OSError(errno.EIO, "bad disk")
        folder.write(content(1), None)
        fails_once = mock.Mock(side_effect=[failure, lstat(self.spool)])
        with mock.patch.multiple(os, rename=lambda *paths: (rename(*paths), mock.Mock(side_effect=failure)()), lstat=fails_once):
            file = folder.write(content(2), None)
        self.assertIn(file.name, os.listdir(folder.path))

    def test_a_process_that_changes_its_user_takes_that_users_files(self):
        owner, heir = self.folder(), self.folder()
        file = owner.write(content(1), None)
        owner.release()
        with mock.patch.object(os, "geteuid", return_value=os.geteuid() + 1), mock.patch.object(os, "fstat", return_value=mock.Mock(st_uid=os.geteuid() + 1)):
            heir.check()
            self.assertEqual(adopt(heir), [])
        self.assertEqual(adopt(heir), [file])

    @unittest.skipUnless(os.geteuid() == 0, "only root can change its user")
    def test_a_process_that_changes_its_user_while_it_has_a_file_gets_a_new_folder(self):
        folder = self.folder()
        former = folder.write(content(1), None)
        os.chown(self.spool, 65534, 65534)
        os.seteuid(65534)
        try:
            file = folder.write(content(2), None)
            folder.sync()
            self.assertEqual(folder.read(file).events[0][4], 2)
            self.assertRaises(FileGone, folder.read, former)
            self.assertFalse(folder.is_undisturbed())
        finally:
            os.seteuid(0)
        self.assertEqual(adopt(self.folder()), [former])

    def test_the_check_leaves_nothing_behind(self):
        Folder(stem_of(self.spool / "a" / "b", "api-17"), 1, ClusterPin(None), mock.Mock()).check()
        self.assertEqual(os.listdir(self.spool), [])
