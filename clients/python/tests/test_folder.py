"""The spool's files, and how they pass between processes."""

import errno
import itertools
import os
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from magpie_client import _folder
from magpie_client._folder import FileGone, Folder, shared_folder
from magpie_client._spool_file import BatchName, Content

SENT_AS = BatchName("0123456789abcdef", 7, 1000, 6)


class Killed(BaseException):
    pass


def content(*latencies_us):
    return Content([(0, 1000, b"acct", b"eu", latency_us, False, 0, None) for latency_us in latencies_us])


class FolderTest(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.spool = Path(folder.name)

    def folder(self, source="api-17", most_bytes=1 << 20):
        return Folder(shared_folder(self.spool, source), most_bytes)

    def test_a_kill_at_any_step_of_a_split_leaves_the_batch_or_all_its_parts(self):
        outcomes = set()
        for last_step in range(12):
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
                    owner.replace(file, [content(1), content(2, 3)])
                outcomes.add("finished")
            except Killed:
                pass
            outcomes.add(frozenset((file.sent_as, *(event[4] for event in heir.read(file).events)) for file in heir.adopt(owner.path)))
            self.assertFalse(owner.path.exists())
        self.assertEqual(outcomes, {frozenset({(SENT_AS, 1, 2, 3)}), frozenset({(None, 1), (None, 2, 3)}), "finished"})

    def test_an_owner_cannot_rename_or_split_what_was_adopted(self):
        owner, heir = self.folder(), self.folder()
        file = owner.write(content(1, 2), SENT_AS)
        self.assertEqual(list(heir.adopt(owner.path)), [file])
        for parts in [content(1, 2)], [content(1), content(2)]:
            self.assertRaises(FileGone, owner.replace, file, parts)
        self.assertEqual(list(heir.adopt(owner.path)), [])

    def test_a_folder_is_an_orphan_once_it_is_released_or_its_time_stands_still(self):
        alive, dead, released, foreign, heir = self.folder(), self.folder(), self.folder(), self.folder("api-18"), self.folder()
        for folder in alive, dead, released, foreign:
            folder.write(content(1), None)
        os.utime(alive.path, (1, 1))
        released.release()
        with mock.patch.object(_folder, "now_ms", return_value=0):
            self.assertEqual(heir.orphans(), [released.path])
        alive.show_life()
        with mock.patch.object(_folder, "now_ms", return_value=5_000):
            self.assertCountEqual(heir.orphans(), [released.path, dead.path])

    def test_the_limit_covers_all_of_a_sources_processes(self):
        self.folder().write(content(1), None)
        folder = self.folder(most_bytes=2 * 4096)
        folder.write(content(2), None)
        self.assertRaisesRegex(OSError, "limit", folder.write, content(3), None)

    def test_a_full_disk_leaves_no_draft_and_can_still_be_drained(self):
        owner, heir = self.folder(), self.folder()
        file = owner.write(content(1), None)
        no_room = mock.Mock(side_effect=OSError(errno.ENOSPC, "no room"))
        with mock.patch.object(os, "fsync", no_room):
            self.assertRaises(OSError, owner.write, content(2), None)
        self.assertEqual(os.listdir(owner.path), [file.name])
        with mock.patch.object(Path, "mkdir", no_room):
            self.assertEqual([heir.read(file).events[0][4] for file in heir.adopt(owner.path)], [1])
