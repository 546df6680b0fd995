"""Runs one case of test_processes.py. A worker prints how many events its client holds when it is closed."""

import atexit
import multiprocessing
import multiprocessing.util
import signal
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from magpie_client import Client
from magpie_client._outbox import Outbox
from magpie_client._sender import Sender


def report(sender, timeout):
    if pending := sender.outbox.stats().pending:
        print(pending, flush=True)
    sender.outbox.abandon()


setattr(Sender, "finish_close", report)
setattr(Outbox, "await_settled", lambda outbox, timeout: None)
shared = Client("api-17", sys.argv[1])
pools = []
if sys.argv[3] == "used_at_import":
    shared.stats()


def record(client=shared):
    client.record("acct", "eu", 1)


def record_late(count):
    threading.main_thread().join()
    for _ in range(count):
        record()


def used_at_import():
    for _ in range(3):
        record()


def ends_by_signal():
    used_at_import()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)


def outlives_signals():
    record()
    signal.signal(signal.SIGTERM, lambda *_: None)
    signal.raise_signal(signal.SIGTERM)
    record()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    signal.raise_signal(signal.SIGTERM)
    record()


def thread_goes_on():
    record()
    threading.Thread(target=record_late, args=(2,)).start()


def thread_begins_late():
    threading.Thread(target=record_late, args=(3,)).start()


def finalizers_record():
    for priority in 0, -1:
        multiprocessing.util.Finalize(None, record, exitpriority=priority)
    record()


def exit_handlers_record():
    record()
    for _ in range(2):
        atexit.register(record)


def changes_start_method():
    multiprocessing.set_start_method("spawn", force=True)
    used_at_import()


def hangs():
    record()
    begun.release()
    time.sleep(3600)


def pool_stays_open():
    pools.append(ThreadPoolExecutor())
    for _ in range(3):
        pools[0].submit(record).result()


if __name__ == "__main__":
    multiprocessing.set_start_method(sys.argv[2])
    if sys.argv[3] == "passed":
        with ProcessPoolExecutor(1) as pool:
            list(pool.map(record, [shared] * 3))
    elif sys.argv[3] == "pool_block":
        with multiprocessing.Pool(1) as workers:
            workers.starmap(used_at_import, [()])
    elif sys.argv[3] == "busy_pool":
        begun = multiprocessing.Semaphore(0)
        with multiprocessing.Pool(1) as workers:
            workers.apply_async(hangs)
            begun.acquire()
            worker, = multiprocessing.active_children()
        print(worker.exitcode)
    else:
        multiprocessing.Process(target=globals()[sys.argv[3]]).start()
