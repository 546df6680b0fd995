"""What encoding costs the Python client, in ns of CPU and in bytes for each event. Run it with clients/python/src on PYTHONPATH."""

import random
import time
from bisect import bisect
from itertools import accumulate

from magpie_client import _coded, _list, _wire

draw = random.Random(1)
weights = list(accumulate(rank ** -1.1 for rank in range(1, 1_000_001)))
names = [b"acct_%016x" % (rank * 0x9E3779B97F4A7C15 % 2 ** 64) for rank in range(len(weights))]
held = _list.NameList(b"12345678")
held.merchants = {name: rank for rank, name in enumerate(names[:16383])}
held.regions = {b"region-%d" % rank: rank for rank in range(16)}
batches = [[(time_ms, None, names[bisect(weights, draw.random() * weights[-1])], b"region-%d" % (draw.randrange(16) * (draw.random() < 0.1)),
             int(draw.lognormvariate(10, 0.8)), draw.random() < 0.002, 0, None) for time_ms in sorted(draw.choices(range(500), k=250))] for _ in range(400)]
for form, encode in (3, lambda events: _wire.encode_rows(events, 0)), (6, lambda events: _coded.encode_coded(events, 0, held)):
    spent = []
    for _ in range(7):
        start = time.thread_time_ns()
        size = sum(len(encode(batch)) for batch in batches)
        spent.append(time.thread_time_ns() - start)
    print(f"form {form}: {sorted(spent)[3] / 100_000:.0f} ns, {size / 100_000:.1f} bytes")
