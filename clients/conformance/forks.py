"""Records each latency from 0 to 7,999 once, from threads and from forked children, and closes nothing."""

import multiprocessing
import os
import sys
import threading

from magpie_client import Client

client = Client("api-17", sys.argv[1])


def record(thousand: int) -> None:
    for latency_us in range(1000 * thousand, 1000 * (thousand + 1)):
        assert client.record("acct", "eu", latency_us)


# The children inherit a connection, and events that are not sent yet.
record(0)
client.flush(None)
threads = [threading.Thread(target=record, args=(thousand,)) for thousand in (1, 2, 3)]
for thread in threads:
    thread.start()
record(4)

worker = os.fork()
if worker == 0:
    record(5)
    sys.exit()
assert os.waitpid(worker, 0)[1] == 0

child = multiprocessing.get_context("fork").Process(target=record, args=(6,))
child.start()
child.join()
record(7)
