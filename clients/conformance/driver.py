"""Drives the Python client for the conformance suite. ClientProcess.java describes the commands."""

import os
import sys
import time

from magpie_client import Client, Labels

source, urls, cluster, buffer, clock_error_ms = sys.argv[1:]
true_time_ns = time.time_ns
time.time_ns = lambda: true_time_ns() + int(clock_error_ms) * 1_000_000


def labels_in(fields: list[str]) -> dict[str, str | int]:
    return {key: int(value[1:]) if value.startswith("#") else value for key, value in zip(fields[::2], fields[1::2], strict=True)}


common = labels_in(os.environ.get("LABELS", "").split())
spool, spool_bytes = os.environ.get("DRIVER_SPOOL"), int(os.environ.get("DRIVER_SPOOL_BYTES", 1 << 30))
client = Client(source, urls.split(","), cluster=cluster or None, max_pending=int(buffer), labels=common, spool=spool, spool_bytes=spool_bytes)

for line in sys.stdin.buffer:
    command, *fields = line.decode().rstrip("\n").split("\t")
    if command == "record":
        merchant, region, latency_us, failed, time_ms = fields
        print(client.record(merchant, region, int(latency_us), failed == "true", time_ms=int(time_ms) if time_ms else None), flush=True)
    elif command in ("labelled", "handle"):
        merchant, region, latency_us, failed, time_ms, amount, unit, *own = fields
        labels: Labels | dict[str, str | int] = Labels(labels_in(own)) if command == "handle" else labels_in(own)
        print(client.record(
            merchant, region, int(latency_us), failed == "true", time_ms=int(time_ms), labels=labels, amount=int(amount) if amount else None, unit=unit),
            flush=True)
    elif command == "ignored":
        print(client.stats().ignored, flush=True)
    elif command == "step":
        clock_error_ms = fields[0]
        print(flush=True)
    else:
        stats = client.stats() if command == "stats" else getattr(client, command)(int(fields[0]) / 1000)
        print(stats.saved, stats.pending, stats.dropped, stats.invalid, stats.refused, stats.unknown, stats.redated, stats.spooled, flush=True)
