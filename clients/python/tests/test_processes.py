"""The client's life in workers and across forks."""

import os
import socket
import subprocess
import sys
import unittest

WORKERS = os.path.join(os.path.dirname(__file__), "workers.py")

FORK_DURING_LOOKUP = """
import os, socket, sys, threading, time
from magpie_client import Client
print("encodings.idna" in sys.modules, flush=True)
resolver, entered = threading.Lock(), threading.Event()
def look_up(*arguments, **options):
    with resolver:
        entered.set()
        time.sleep(0.3)
    return []
socket.getaddrinfo = look_up
Client("api-17", sys.argv[1]).record("acct", "eu", 1)
entered.wait()
if os.fork() == 0:
    print(not resolver.locked(), flush=True)
os._exit(0)
"""

EARLIER_EXIT_HANDLER = """
import atexit, logging, sys
atexit.register(lambda: print(client.record("acct", "eu", 1), flush=True))
from magpie_client import Client, _client
_client._TIMEOUT = 0.1
logging.basicConfig(stream=sys.stdout, format="%(message)s")
client = Client("api-17", sys.argv[1])
client.record("acct", "eu", 1)
"""

LOG_THAT_ENDS = """
import logging, sys
from magpie_client import Client, _client
_client._TIMEOUT = 0.1
class Shipper(logging.StreamHandler):
    def close(self):
        self.addFilter(lambda record: False)
logging.basicConfig(handlers=[Shipper(sys.stdout)], format="%(message)s")
Client("api-17", sys.argv[1]).record("acct", "eu", 1)
"""

CLEANUP_AFTER_CHILD = """
import magpie_client
import atexit, multiprocessing, time
atexit.register(print, "cleanup", flush=True)
def work():
    time.sleep(1)
    print("child", flush=True)
multiprocessing.get_context("fork").Process(target=work).start()
"""


class ProcessesTest(unittest.TestCase):
    def output_of(self, program, *arguments):
        with socket.socket() as port:
            port.bind(("127.0.0.1", 0))
            command = [sys.executable, "-B", *program, f"http://127.0.0.1:{port.getsockname()[1]}", *arguments]
            return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout.split()

    def assert_closes_once_with_all_events(self, case):
        for method in "fork", "spawn", "forkserver":
            with self.subTest(method):
                self.assertEqual(self.output_of([WORKERS], method, case), ["3"])

    def test_a_worker_closes_only_after_its_threads(self):
        self.assert_closes_once_with_all_events("thread_goes_on")

    def test_a_worker_closes_though_its_first_event_follows_the_targets_end(self):
        self.assert_closes_once_with_all_events("thread_begins_late")

    def test_a_worker_closes_a_client_that_its_module_used_at_import(self):
        self.assert_closes_once_with_all_events("used_at_import")

    def test_a_signal_that_the_process_outlives_leaves_the_client_open(self):
        self.assert_closes_once_with_all_events("outlives_signals")

    def test_a_server_that_ends_by_its_signal_closes_the_client(self):
        self.assertEqual(self.output_of([WORKERS], "spawn", "ends_by_signal"), ["3"])

    def test_an_exit_handler_that_is_older_than_the_import_can_still_record(self):
        self.assertRegex(
            " ".join(self.output_of(["-c", EARLIER_EXIT_HANDLER])),
            "^Magpie source api-17 has run out of time at the exit, with 1 events that have no receipt True .* closed with 2 events")

    def test_so_can_those_of_a_spawned_worker(self):
        self.assertEqual(self.output_of([WORKERS], "spawn", "exit_handlers_record"), ["3"])

    def test_what_lacks_a_receipt_at_the_exit_is_logged_before_logging_ends(self):
        self.assertIn("1 events that have no receipt", " ".join(self.output_of(["-c", LOG_THAT_ENDS])))

    def test_the_import_does_not_put_a_programs_cleanup_before_the_end_of_its_children(self):
        self.assertEqual(self.output_of(["-c", CLEANUP_AFTER_CHILD]), ["child", "cleanup"])

    def test_a_worker_closes_only_after_its_finalizers(self):
        self.assert_closes_once_with_all_events("finalizers_record")

    def test_a_worker_closes_though_it_changes_the_start_method(self):
        self.assert_closes_once_with_all_events("changes_start_method")

    def test_the_end_of_a_pools_block_lets_its_workers_close(self):
        self.assert_closes_once_with_all_events("pool_block")

    def test_a_pool_with_a_job_is_still_killed(self):
        self.assertEqual(self.output_of([WORKERS], "fork", "busy_pool"), ["-15"])

    def test_an_idle_thread_pool_does_not_hang_a_worker(self):
        self.assert_closes_once_with_all_events("pool_stays_open")

    def test_a_worker_has_one_copy_of_a_passed_client_and_closes_it(self):
        self.assert_closes_once_with_all_events("passed")

    def test_a_fork_copies_no_import_or_lookup_that_is_under_way(self):
        self.assertEqual(self.output_of(["-c", FORK_DURING_LOOKUP]), ["True", "True"])
