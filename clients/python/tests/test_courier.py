"""The process that sends for a uWSGI worker without threads. `UwsgiIT` has it send to a node."""

import socket
import unittest
from unittest import mock

from magpie_client import Client, Stats, _uwsgi


class CourierTest(unittest.TestCase):
    def setUp(self):
        # A port that is ours, and refuses every connection.
        port = socket.socket()
        self.addCleanup(port.close)
        port.bind(("127.0.0.1", 0))
        without_threads = mock.patch.multiple(_uwsgi, stops_threads=True, let_threads_run=lambda: None)
        without_threads.start()
        self.addCleanup(without_threads.stop)
        self.client = Client("api-17", f"http://127.0.0.1:{port.getsockname()[1]}", max_pending=2)

    def process(self):
        (courier,) = self.client._couriers.values()
        return courier._process

    def test_the_counts_of_both_processes_add_up_and_it_ends_with_the_client(self):
        self.assertEqual([self.client.record("acct", "eu", 1) for _ in range(3)], [True, True, False])
        with self.assertLogs("magpie_client"):
            self.assertFalse(self.client.record("", "eu", 1))
        self.assertFalse(self.client._sender().has_thread())
        self.assertEqual(self.client.flush(0.01), Stats(pending=2, dropped=1, invalid=1))
        self.assertEqual(self.client.close(0), Stats(dropped=3, invalid=1))
        self.assertEqual(self.process().wait(30), 0)

    def test_the_worker_sends_by_itself_once_the_process_is_killed(self):
        self.assertTrue(self.client.record("acct", "eu", 1))
        self.process().kill()
        self.process().wait()
        with self.assertLogs("magpie_client") as logs:
            self.assertFalse(self.client.record("acct", "eu", 2))
            self.assertTrue(self.client.record("acct", "eu", 3))
            self.assertEqual(self.client.stats(), Stats(pending=1, unknown=2))
            self.client.close(0)
        self.assertIn("has no process to send for it", logs.output[0])
