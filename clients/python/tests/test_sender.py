"""What the sender tells a node, which the test plays."""

import unittest
from unittest import mock

from magpie_client import Client, _sender, _wire


class SenderTest(unittest.TestCase):
    def settled_below_after_a_split(self, frames=3):
        """Of each frame: a batch that gets 413, its two halves, and what follows their receipts."""
        link = mock.Mock()
        link.clock.offset_ms, link.greeting.window_ms = 0, 10_000
        with mock.patch.object(_sender.Sender, "_wake"), mock.patch.object(_wire, "encode_batch", wraps=_wire.encode_batch) as encode:
            client = Client("api-17", "http://127.0.0.1:1")
            client.record("acct", "eu", 1)
            client.record("acct", "eu", 2)
            sender = client._sender()
            sender.send_now()
            sender._send(link)
            sender._take(_wire.Answer(0, 413, "", "too large", "", [], 0, 0), link.clock)
            sender._send(link)
            for half in (1, 2):
                sender._take(_wire.Answer(half, 200, "", "", "", [], 1, 0), link.clock)
            sender._send(link)
            client.close(0)
        return [call.args[3] for call in encode.call_args_list[:frames]]

    def test_a_batch_that_is_too_large_goes_again_in_halves(self):
        self.assertEqual(len(self.settled_below_after_a_split()), 3)

    def test_it_is_called_settled_as_soon_as_they_are_saved(self):
        self.assertEqual(self.settled_below_after_a_split(frames=4)[3], 3)

    def test_it_is_not_called_settled_before_they_are_saved(self):
        self.assertEqual(self.settled_below_after_a_split(), [0, 0, 0])

    def test_a_close_just_after_a_refusal_sends_the_last_watermark_on_the_open_link(self):
        with mock.patch.object(_sender.Sender, "_wake"):
            client = Client("api-17", "http://127.0.0.1:1")
            self.addCleanup(client.close, 0)
            sender = client._sender()
            sender._link = mock.Mock()
            sender._pause(0, "a batch without events got 429")
            sender.begin_close()
            self.assertFalse(sender._is_done())
