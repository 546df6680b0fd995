"""A client with a spool, beside a node that the test plays. `SpoolIT` has it send to a cluster."""

import errno
import logging
import os
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

from magpie_client import Client, Stats, _backlog, _keeper, _sender, _spool, _wire
from magpie_client._folder import Folder
from magpie_client._leftovers import Leftovers
from stub_node import StubNode, receipt, refusal
from system import SYSTEM_PYTHON, system_has

# A busy disk can take longer to sync than an exit may wait.
IN_MEMORY = "/dev/shm" if os.access("/dev/shm", os.W_OK) else None

FORKED_WORKERS = """
import multiprocessing, sys
from magpie_client import Client
client = Client("api-17", sys.argv[1], spool=sys.argv[2])
def record(count):
    for _ in range(count):
        client.record("acct", "eu", 1)
record(1)
workers = [multiprocessing.get_context("fork").Process(target=record, args=(count,)) for count in (10, 100, 1000)]
for worker in workers:
    worker.start()
for worker in workers:
    worker.join()
"""


# The patch comes after the client is made. Its syncs wait until another greenlet has run, and then go on.
GEVENT = """
import math, os, sys, time
from magpie_client import Client
client = Client("api-17", sys.argv[1], spool=sys.argv[2])
sleep, fsync, turns = time.sleep, os.fsync, [0]
from gevent import monkey
monkey.patch_all()
def slow_sync(descriptor):
    before = turns[0]
    while turns[0] == before < math.inf:
        sleep(0.01)
    fsync(descriptor)
os.fsync = slow_sync
client.record("acct", "eu", 1)
while not client.stats().spooled:
    turns[0] += 1
    time.sleep(0.01)
turns[0] = math.inf
print(client.close().spooled)
"""


class SpoolTest(unittest.TestCase):
    def setUp(self):
        folder = tempfile.TemporaryDirectory(dir=IN_MEMORY, ignore_cleanup_errors=True)
        self.addCleanup(folder.cleanup)
        self.spool = Path(folder.name, "spool")
        self.node = StubNode()
        self.addCleanup(self.node.close)
        self.patch(logging.getLogger("magpie_client"), disabled=True)
        self.patch(_spool, _WRITE_AFTER_MS=100, _RETRY_MS=100, _TICK_MS=20, _NAMING_TIMEOUT_MS=60_000)
        self.patch(_backlog, _MAX_PAUSE_MS=40)
        self.patch(_keeper, _LOOK_GAP_MS=50)

    def patch(self, target, **values):
        patcher = mock.patch.multiple(target, **values)
        patcher.start()
        self.addCleanup(patcher.stop)

    def client(self, **settings):
        client = Client("api-17", self.node.url, **{"spool": self.spool, **settings})
        self.addCleanup(client.close, 0)
        return client

    def files(self):
        return sorted(Path(folder, name) for folder, _, names in os.walk(self.spool) for name in names if not name.endswith(".lock"))

    def batch_files(self):
        return [file for file in self.files() if file.suffix in (".new", ".sent")]

    def wait_until(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.005)

    def wait_for_stats(self, client, **counts):
        try:
            self.wait_until(lambda: client.stats() == Stats(**counts))
        finally:
            self.assertEqual(client.stats(), Stats(**counts))

    def leave_behind(self, events):
        """As one file that was never sent."""
        with mock.patch.object(_spool, "_WRITE_AFTER_MS", 60_000), mock.patch.object(Leftovers, "adopt", return_value=iter(())):
            client = self.client()
            for latency_us in range(events):
                client.record("acct", "eu", latency_us, latency_us == 1, time_ms=1000 + latency_us, labels={"v": "é"}, amount=7, unit="€")
            client._sender().spool.close_within(0)
            self.assertEqual(client.close(60), Stats(spooled=events))

    def test_the_next_process_sends_what_a_close_left_in_bytes_that_no_release_may_change(self):
        self.leave_behind(3)
        self.node.answer = receipt
        self.wait_for_stats(self.client(), saved=3)
        (batch,) = self.node.batches
        self.assertRegex(batch.session, "^stamped:raw:spool:[0-9a-f]{16}$")
        self.assertEqual(batch.watermark_ms, -(1 << 63) + 1)
        self.assertEqual(batch.body.hex(), "01000265750306d00f00010a0000012500000100010202010000046163637400000101000001017602c3a90103e282ac0702013f2a0000000000000000")
        self.assertEqual(self.files(), [])

    def test_a_batch_that_was_sent_keeps_its_name_and_bytes_in_the_next_process(self):
        self.patch(_spool, _WRITE_AFTER_MS=60_000)
        self.node.answer = lambda batch: None
        first = self.client()
        first.record("acct", "eu", 1)
        self.wait_until(self.node.with_events)
        first._sender().spool.close_within(0)
        self.assertEqual(first.close(60), Stats(spooled=1))
        self.node.answer = lambda batch: receipt(batch) if batch.watermark_ms == _wire.FROM_SPOOL else None
        self.wait_for_stats(self.client(), saved=1)
        self.assertEqual(len({(batch.name, batch.body) for batch in self.node.with_events()}), 1)

    def test_a_spooled_batch_is_sent_only_once_its_name_is_synced(self):
        synced, sync = [], Folder.sync
        self.patch(Folder, sync=lambda folder: (time.sleep(0.05), sync(folder), synced.extend(file.name for file in self.files())))
        client = self.client()
        client.record("acct", "eu", 1)
        self.wait_for_stats(client, spooled=1)
        synced_before = {}
        self.node.answer = lambda batch: (synced_before.setdefault(batch.name, list(synced)), receipt(batch))[1]
        self.wait_for_stats(client, saved=1)
        batch = self.node.with_events()[0]
        self.assertTrue(synced_before[batch.name][-1].endswith(f".{batch.session[-16:]}.{batch.sequence}.{batch.stamp_ms}.6.sent"))
        self.assertNotEqual(batch.watermark_ms, _wire.FROM_SPOOL)
        self.wait_until(lambda: not self.files())

    def test_a_hanging_disk_holds_up_no_live_event_and_its_batch_gets_a_fresh_name(self):
        self.patch(_spool, _NAMING_TIMEOUT_MS=50)
        client = self.client()
        client.record("acct", "eu", 1)
        self.wait_for_stats(client, spooled=1)
        self.wait_until(lambda: not client._sender().spool._is_writing)
        disk_works, rename = threading.Event(), Folder.rename
        self.addCleanup(disk_works.set)
        self.patch(Folder, rename=lambda *arguments: (disk_works.wait(), rename(*arguments))[1])
        self.patch(_spool, _WRITE_AFTER_MS=60_000)
        client.record("acct", "eu", 2)
        client.record("acct", "eu", 3)
        self.node.answer = receipt
        self.wait_for_stats(client, saved=2, spooled=1)
        disk_works.set()
        self.wait_for_stats(client, saved=3)
        sessions = {batch.events: batch.session for batch in self.node.with_events()}
        self.assertNotEqual(sessions[1], sessions[2])

    def test_a_batch_whose_file_another_process_took_is_not_sent_from_memory(self):
        client = self.client()
        client.record("acct", "eu", 1)
        self.wait_for_stats(client, spooled=1)
        for path in *self.files(), *self.spool.glob("*.lock"):
            path.unlink()
        self.node.answer = receipt
        self.wait_for_stats(client, unknown=1)
        self.assertEqual(self.node.with_events(), [])

    def test_a_file_whose_folder_could_not_be_synced_still_holds_its_batch(self):
        failures, sync = [], Folder.sync

        def failing(folder):
            if self.batch_files():
                failures.append(OSError(errno.EIO, "bad disk"))
                raise failures[-1]
            sync(folder)

        with mock.patch.object(Folder, "sync", failing):
            client = self.client()
            client.record("acct", "eu", 1)
            self.wait_until(lambda: failures)
        self.node.answer = receipt
        self.wait_for_stats(client, saved=1)
        self.wait_until(lambda: not self.files())

    def test_a_damaged_file_is_counted_and_costs_no_other(self):
        for events in 1, 10, 100, 1000:
            self.leave_behind(events)
        cut, changed, emptied, _ = sorted(self.files(), key=lambda file: int(file.name.split("-")[2]))
        cut.write_bytes(cut.read_bytes()[:-1])
        changed.write_bytes(changed.read_bytes()[:20] + b"bad" + changed.read_bytes()[23:])
        emptied.write_bytes(b"")
        emptied.rename(emptied.with_suffix(".0123456789abcdef.5.1000.6.sent"))
        self.node.answer = receipt
        self.wait_for_stats(self.client(), dropped=11, unknown=100, saved=1000)
        self.assertEqual(self.files(), [])

    def test_with_a_full_or_missing_disk_memory_holds_what_it_can(self):
        for settings in {"spool_bytes": 4095}, {"spool": Path(os.devnull, "spool")}:
            with self.subTest(settings):
                self.node.answer = None
                client = self.client(max_pending=4, **settings)
                self.assertEqual([client.record("acct", "eu", 1) for _ in range(5)], [True] * 4 + [False])
                self.wait_until(lambda: any(batch.copy and batch.copy.has_failed for batch in list(client._sender().outbox.ready)))
                self.assertEqual(client.stats(), Stats(pending=4, dropped=1))
                self.node.answer = receipt
                self.wait_for_stats(client, saved=4, dropped=1)

    def test_an_outage_may_outlast_the_buffer(self):
        client = self.client(max_pending=10)
        for count in range(5, 50, 5):
            self.wait_until(lambda: client._sender().outbox.in_memory() <= 5)
            self.assertTrue(all([client.record("acct", "eu", count + more) for more in range(5)]))
        self.wait_for_stats(client, spooled=45)
        self.node.answer = receipt
        self.wait_for_stats(client, saved=45)
        self.assertEqual(sum({batch.name: batch.events for batch in self.node.batches}.values()), 45)
        # The number that is left out tells the cluster that events are missing.
        self.assertEqual(next(batch for batch in self.node.batches if batch.watermark_ms != _wire.FROM_SPOOL)[1:3], (1, 0))

    def test_the_backlog_waits_for_live_events(self):
        self.leave_behind(10)
        client = self.client()
        client.record("acct", "eu", 1)
        self.wait_for_stats(client, spooled=11)
        backlog = client._sender().spool._backlog
        self.wait_until(lambda: backlog.must_wait)
        with mock.patch.object(backlog, "_rest", wraps=backlog._rest) as rest:
            self.wait_until(lambda: rest.call_count >= 2)
        self.node.answer = lambda batch: receipt(batch) if len(self.node.with_events()) > 2 else refusal(batch, 503)
        self.wait_for_stats(client, saved=11)
        self.assertEqual([batch.events for batch in self.node.with_events()[:3]], [1, 1, 1])

    def test_the_backlog_is_paced(self):
        self.leave_behind(4000)
        self.leave_behind(4000)
        heard_at = {}
        self.node.answer = lambda batch: (heard_at.setdefault(batch.name, time.monotonic()), receipt(batch))[1]
        self.wait_for_stats(self.client(), saved=8000)
        self.assertGreaterEqual(max(heard_at.values()) - min(heard_at.values()), 4000 / 20_000)

    def test_the_backlog_keeps_away_from_a_windows_end(self):
        for time_ms, left_ms in (9_000, 2_000), (10_000, 1_000), (10_999, 1):
            self.assertIn(_backlog.quiet_for_ms(time_ms, 10_000), range(left_ms, left_ms + 1_001))
        self.assertEqual([_backlog.quiet_for_ms(*case) for case in ((8_999, 10_000), (11_000, 10_000), (200, 2_000), (58_999, 60_000))], [0] * 4)

    def test_only_a_withdrawn_batch_goes_again_under_other_names(self):
        self.leave_behind(4)
        self.leave_behind(7)
        self.node.answer = lambda batch: refusal(batch, {4: 413, 7: 409}[batch.events]) if batch.events > 2 else receipt(batch)
        self.wait_for_stats(self.client(), saved=4, unknown=7)
        self.assertEqual(sorted({batch.name: batch.events for batch in self.node.batches}.values()), [2, 2, 4, 7])
        self.assertEqual(self.files(), [])

    def test_the_last_watermark_goes_alone_after_all_receipts(self):
        self.patch(_spool, _WRITE_AFTER_MS=60_000)
        self.node.answer = receipt
        client = self.client()
        client.record("acct", "eu", 1)
        self.assertEqual(client.close(120), Stats(saved=1))
        leaving = [batch for batch in self.node.batches if batch.watermark_ms == _wire.LAST_WATERMARK]
        self.assertEqual({(batch.events, batch.sequence - batch.settled_below) for batch in leaving}, {(0, 0)})

    def test_a_process_that_is_ending_writes_at_the_first_trouble(self):
        self.patch(_spool, _WRITE_AFTER_MS=600_000)
        client = self.client()
        client.record("acct", "eu", 1)
        client._sender().spool.expect_end()
        self.wait_for_stats(client, spooled=1)

    def test_a_worker_that_first_uses_the_client_at_its_exit_computes_no_hash(self):
        client = self.client()
        client._senders = {}
        with mock.patch("hashlib.sha256", side_effect=AssertionError("under uWSGI that crashes")):
            self.assertEqual(client.close(), Stats())

    def test_a_lookup_that_hangs_does_not_delay_the_writing(self):
        resolver_works = threading.Event()
        self.addCleanup(resolver_works.set)
        with mock.patch("socket.getaddrinfo", side_effect=lambda *_, **__: (resolver_works.wait(), [])[1]):
            client = self.client()
            client.record("acct", "eu", 1)
            self.wait_for_stats(client, spooled=1)

    @unittest.skipUnless(system_has("gevent"), "it needs Debian's python3-gevent")
    def test_under_gevent_the_application_runs_while_the_disk_syncs(self):
        done = subprocess.run([SYSTEM_PYTHON, "-B", "-c", GEVENT, self.node.url, self.spool], check=True, capture_output=True, timeout=120)
        self.assertEqual(done.stdout, b"1\n")

    def test_a_burst_that_the_buffer_holds_goes_from_memory_while_receipts_flow(self):
        self.patch(_spool, _WRITE_AFTER_MS=600_000, _SLOW_MS=600_000)
        self.patch(_sender, _MIN_TIMEOUT_MS=60_000)
        self.node.answer = receipt
        client = self.client(max_pending=40_000)
        with mock.patch.object(_sender.Sender, "_wake"):
            for latency_us in range(34_000):
                client.record("acct", "eu", latency_us)
        with mock.patch.object(Folder, "write") as write:
            self.assertEqual(client.flush(60), Stats(saved=34_000))
        write.assert_not_called()

    def test_forked_workers_leave_only_their_own_events_and_two_clients_share_them_out(self):
        subprocess.run([sys.executable, "-B", "-c", FORKED_WORKERS, self.node.url, self.spool], check=True, capture_output=True, timeout=120)
        self.node.answer = receipt
        clients = self.client(), self.client()
        self.wait_until(lambda: not self.files() and sum(client.stats().saved for client in clients) >= 1111)
        self.assertEqual(sum({batch.name: batch.events for batch in self.node.batches}.values()), 1111)
