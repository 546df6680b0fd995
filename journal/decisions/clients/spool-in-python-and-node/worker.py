"""Records numbered events for trial.py, and prints how far it has come. It kills itself before its KILL_AT-th step on the disk, and closes at SIGTERM."""

import itertools
import json
import os
import signal
import sys
import time
from dataclasses import asdict

from magpie_client import Client

source, url, spool, first, rate, kill_at, barred_each = sys.argv[1:]
steps = itertools.count(1)
stopping: list[int] = []


def deadly(call):
    def step(*arguments):
        if next(steps) == int(kill_at):
            print("killed", call.__name__, *(os.path.splitext(str(path))[1] for path in arguments), flush=True)
            os.kill(os.getpid(), signal.SIGKILL)
        return call(*arguments)
    return step


for name in "rename", "unlink", "fsync":
    setattr(os, name, deadly(getattr(os, name)))
signal.signal(signal.SIGTERM, lambda number, _: stopping.append(number))
client = Client(source, url, discover_nodes=False, spool=spool)
began, count = time.time(), 0
while not stopping:
    before = time.time()
    # After a pause it does not catch up.
    began = max(began, before - 0.5 - count / max(1, int(rate)))
    for count in range(count + 1, int((before - began) * int(rate)) + 1):
        region = "barred" if int(barred_each) and count % int(barred_each) == 0 else "eu"
        client.record(f"acct_{count * count % 5003:x}", region, int(first) + count, labels={"v": count % 3}, amount=count, unit="USD")
    print("recorded", count, before, time.time(), flush=True)
    time.sleep(0.05)
print("closed", json.dumps(asdict(client.close())), flush=True)
