"""Times cached reads on three local nodes beside a light load: reads.py CHECKOUT WINDOW LARGE_WINDOWS."""

import http.client
import json
import statistics
import subprocess
import sys
import tempfile
import time

MAGPIE, WINDOW, LARGE = f"{sys.argv[1]}/magpie", sys.argv[2], int(sys.argv[3])


def get(link: http.client.HTTPConnection, path: str) -> tuple[float, int, bytes]:
    began = time.perf_counter()
    link.request("GET", path)
    answer = link.getresponse()
    body = answer.read()
    return 1000 * (time.perf_counter() - began), answer.status, body


def latest(link: http.client.HTTPConnection) -> int:
    while (answer := get(link, "/v1/windows/latest"))[1] != 200:
        time.sleep(0.2)
    return int(json.loads(answer[2])["window"])


def measure(link: http.client.HTTPConnection, name: str, path: str) -> None:
    for _ in range(30):
        get(link, path)
    for pause, count in ((0, 100), (0.05, 30), (1.5, 5)):
        times = []
        for _ in range(count):
            time.sleep(pause)
            took, status, body = get(link, path)
            assert status == 200, body
            times.append(took)
        print(f"{name}, {pause} s apart: median {statistics.median(times):.1f} ms, worst {max(times):.1f}", flush=True)


with tempfile.TemporaryDirectory() as folder:
    subprocess.run([MAGPIE, "cluster", "start", "--dir", folder, "--window", WINDOW], check=True, stdout=subprocess.DEVNULL)
    subprocess.run([MAGPIE, "slo", "set", "pay", "--under", "1s", "--target", "99%"], check=True, stdout=subprocess.DEVNULL)
    load = subprocess.Popen([MAGPIE, "load", "--rate", "50k", "--sources", "50", "--duration", "180s"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        node = http.client.HTTPConnection("127.0.0.1", 7401)
        first = latest(node) + 3
        while latest(node) < first + LARGE:
            time.sleep(0.2)
        measure(node, "rollup of 1", f"/v1/rollup?from={first}&to={first}")
        measure(node, f"rollup of {LARGE}", f"/v1/rollup?from={first}&to={first + LARGE - 1}")
        measure(node, f"objective of {LARGE}", f"/v1/slos/pay?from={first}&to={first + LARGE - 1}")
    finally:
        load.terminate()
        subprocess.run([MAGPIE, "cluster", "stop", "--dir", folder], stdout=subprocess.DEVNULL)
