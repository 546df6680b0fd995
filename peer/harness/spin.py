"""spin.py PERCENT FROM TO: wastes as much CPU as keeps the whole machine that busy between two Unix times."""

import os
import sys
import time

PERIOD_S = 0.02
# It adapts slowly, so that it does not make way for the burst at a window's close.
GAIN_PER_S = 0.3


def ticks():
    with open("/proc/stat") as stat:
        fields = list(map(int, stat.readline().split()[1:9]))
    return sum(fields), fields[3] + fields[4]


def spin(share, start, end):
    duty = share / 2
    time.sleep(max(0, start - time.time()))
    while time.time() < end:
        total, idle = ticks()
        for _ in range(round(1 / PERIOD_S)):
            until = time.monotonic() + duty * PERIOD_S
            while time.monotonic() < until:
                pass
            time.sleep((1 - duty) * PERIOD_S)
        total_now, idle_now = ticks()
        busy = 1 - (idle_now - idle) / (total_now - total)
        duty = min(1, max(0, duty + GAIN_PER_S * (share - busy)))


if __name__ == "__main__":
    for _ in range((os.cpu_count() or 1) - 1):
        if os.fork() == 0:
            break
    spin(float(sys.argv[1]) / 100, float(sys.argv[2]), float(sys.argv[3]))
