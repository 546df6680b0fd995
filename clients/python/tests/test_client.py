"""What is Python's own. The conformance suite tests all that needs a node."""

import logging
import socket
import tempfile
import threading
import unittest
from decimal import Decimal
from http import HTTPStatus
from pathlib import Path
from unittest import mock

from magpie_client import Client, Stats, _sender, _wire


class ClientTest(unittest.TestCase):
    def setUp(self):
        # A port that is ours, and refuses every connection.
        port = socket.socket()
        self.addCleanup(port.close)
        port.bind(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{port.getsockname()[1]}"

    def test_labels_and_amounts_of_the_wrong_type_are_counted_and_cost_no_event(self):
        client = Client("api-17", self.url)
        self.addCleanup(client.close, 0)
        for value in 1, 1.0, HTTPStatus.OK, Decimal("1.50"):
            client.record("acct", "eu", 1, labels={"a": value}, amount=Decimal(5))
        details = [event[7] for event in client._sender().outbox.buffer]
        self.assertEqual(details, [(b"\1\1a%c%s" % (len(text), text), 5, b"") for text in (b"1", b"1", b"200", b"1.50")])
        bad = [
            *({"labels": {"a": value}} for value in (True, None, float("nan"), "\ud800", ["x"], b"x")),
            *({"labels": labels} for labels in ("a=b", ["a"], 7, {7: "x"}, {"a\n": "x"})),
            *({"amount": amount} for amount in (12.5, "12", float("nan"), True)),
            {"unit": "USD"}, {"amount": 1, "unit": 840}]
        with self.assertLogs("magpie_client"):
            for more in bad:
                self.assertTrue(client.record("acct", "eu", 1, **more))
        self.assertEqual(client.stats(), Stats(pending=4 + len(bad), ignored=len(bad)))

    def test_labels_in_the_place_of_failed_do_not_pass_for_a_failure(self):
        client = Client("api-17", self.url)
        with self.assertLogs("magpie_client"):
            self.assertFalse(client.record("acct", "eu", 1, {"status": 200}))
        self.assertEqual(client.close(0), Stats(invalid=1))

    def test_values_of_the_wrong_type_are_counted_and_logged_once(self):
        client = Client("api-17", self.url)
        names = [None, 7, b"acct", "\ud800"]
        numbers = [None, "7", float("nan"), float("inf"), 1 << 53]
        with self.assertLogs("magpie_client") as logs:
            for name in names:
                self.assertFalse(client.record(name, "eu", 1))
                self.assertFalse(client.record("acct", name, 1))
            for number in numbers:
                self.assertFalse(client.record("acct", "eu", number))
            for number in numbers[1:]:
                self.assertFalse(client.record("acct", "eu", 1, time_ms=number))
        self.assertEqual(client.close(), Stats(invalid=17))
        self.assertEqual(len(logs.output), 1)
        self.assertIn("merchant must be a str", logs.output[0])

    def test_close_in_a_signal_handler_does_not_hold_up_the_sending_thread(self):
        def save_all(sender):
            interrupted.wait()
            sender.log.warn("is in trouble")
            sender.outbox.cut(0)
            sender.outbox.number(0)
            sender.outbox.settle(_wire.Answer(0, 200, "", "", "", [], 1, 0))
            sender._sent_watermark_ms = _wire.LAST_WATERMARK
            sender.outbox.closed = True

        interrupted = threading.Event()
        with mock.patch.object(_sender.Sender, "_connect", save_all):
            client = Client("api-17", self.url)
            client.record("acct", "eu", 1)
            # As if the signal had come in the middle of stats(), or of a line of the log.
            with self.assertLogs("magpie_client"), client._sender().outbox._changed, logging.getLogger("magpie_client").handlers[0].lock:
                logging.getLogger("magpie_client").warning("the application's line")
                interrupted.set()
                self.assertEqual(client.close(), Stats(saved=1))

    def test_close_sends_by_itself_if_no_thread_can_start(self):
        def save_all(sender):
            sender.outbox.cut(0)
            sender.outbox.number(0)
            sender.outbox.settle(_wire.Answer(0, 200, "", "", "", [], 1, 0))
            sender._sent_watermark_ms = _wire.LAST_WATERMARK

        with mock.patch.object(threading.Thread, "start", side_effect=RuntimeError), self.assertLogs("magpie_client"):
            saving, unheard = Client("api-17", self.url), Client("api-17", self.url)
            saving.record("acct", "eu", 1)
            unheard.record("acct", "eu", 1)
            self.assertEqual(unheard.close(0.1), Stats(dropped=1))
            with mock.patch.object(_sender.Sender, "_connect", save_all):
                self.assertEqual(saving.close(), Stats(saved=1))

    def test_close_without_a_cluster_reports_what_was_never_sent(self):
        client = Client("api-17", self.url)
        for latency_us in 1, 2.5, Decimal("3.5"):
            self.assertTrue(client.record("acct", "eu", latency_us))
        self.assertEqual(client.flush(0), Stats(pending=3))
        with self.assertLogs("magpie_client") as logs:
            self.assertEqual(client.close(0), Stats(dropped=3))
        self.assertIn("closed with 3 events", "".join(logs.output))
        self.assertEqual(client.close(None).lost, 3)

    def test_a_wrong_setting_is_named(self):
        secure = self.url.replace("http", "https")
        with tempfile.TemporaryDirectory() as folder:
            prose = Path(folder, "prose")
            prose.write_text("two words")
            for message, settings in [
                ("source must be", {"source": ""}),
                ("at least one node", {"urls": []}),
                ("all https", {"urls": [self.url, secure]}),
                ("not a URL like", {"urls": "127.0.0.1:7401"}),
                ("not a URL like", {"urls": self.url + "/magpie"}),
                ("max_pending", {"max_pending": 0}),
                ("batch_interval", {"batch_interval": "1"}),
                ("prose cannot be read", {"urls": secure, "ca": prose}),
                ("prose is not a token", {"urls": secure, "token_file": prose}),
                ("^a token was given in place of a file's name$", {"urls": secure, "token_file": "magpie_" + "A" * 43}),
                ("absent cannot be read", {"urls": secure, "token_file": Path(folder, "absent")}),
            ]:
                with self.subTest(settings), self.assertRaisesRegex(ValueError, message):
                    Client(**{"source": "api-17", "urls": self.url, **settings})
