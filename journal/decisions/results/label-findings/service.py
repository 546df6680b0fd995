"""A payment service with 200 endpoints of very uneven size. Usage: service.py URL RATE ORDINARY_SECONDS [INCIDENT ...]

After the ordinary time it runs each incident (deploy, declines, failures) until a finding names it, and prints how long that took.
"""

import itertools
import json
import random
import sys
import time
import urllib.request
from typing import Any

URL, RATE, ORDINARY_S = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
dice = random.Random()
MEDIANS_US = [5000 * 200 ** dice.random() for _ in range(200)]
REFUNDS = 9  # 1.3% of the requests
MEDIANS_US[REFUNDS] = 60_000
SHARES = list(itertools.accumulate((rank + 1) ** -1.5 for rank in range(200)))
NAMED = {"deploy": "endpoint=/e9", "declines": "network=amex,status=402", "failures": "network=amex"}
session, sequence = f"{dice.getrandbits(32):x}", itertools.count()


def call(path: str, body: Any = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    while True:
        try:
            with urllib.request.urlopen(urllib.request.Request(URL + path, data, {"Content-Type": "application/json"}), timeout=10) as answer:
                return json.load(answer)
        except OSError as trouble:
            print("retrying:", trouble, flush=True)
            time.sleep(0.2)


def event(incident: str) -> dict[str, Any]:
    endpoint = dice.choices(range(200), cum_weights=SHARES)[0]
    network = dice.choice(["visa", "visa", "visa", "mc", "mc", "amex"])
    tail = 3 * dice.paretovariate(1.5) if dice.random() < 0.02 else 1
    latency = MEDIANS_US[endpoint] * dice.lognormvariate(0, 0.5) * tail + (300_000 if incident == "deploy" and endpoint == REFUNDS else 0)
    hit = incident in ("declines", "failures") and network == "amex"
    status = 402 if dice.random() < (0.4 if hit else 0.05) else 500 if dice.random() < 0.002 * (endpoint % 10) else 200
    return {"time_ms": int(time.time() * 1000), "merchant": f"m{int(1000 ** dice.random())}", "region": "eu", "latency_us": int(latency),
            "failed": status == 500 or (incident == "failures" and hit and status == 402), "amount": dice.randrange(20_000), "unit": "USD",
            "labels": {"endpoint": f"/e{endpoint}", "network": network, "status": status}}


def serve(seconds: float, incident: str = "") -> list[dict[str, Any]]:
    began = time.time()
    shown: dict[tuple[str, str], dict[str, Any]] = {}
    for tick in range(1, int(4 * seconds)):
        call("/v1/events", {"source": "api", "session": session, "sequence": next(sequence), "labels": {"version": "v41"},
                            "events": [event(incident) for _ in range(RATE // 4)]})
        for change in call("/v1/changes")["changes"]:
            shown.setdefault((change["kind"], change["name"]), change)
            if change["name"] == NAMED.get(incident):
                print(f"{incident}: began {began % 10:.1f} s into a window, shown after {time.time() - began:.1f} s: {change}", flush=True)
                return list(shown.values())
        time.sleep(max(0, began + tick / 4 - time.time()))
    print(f"{incident or 'ordinary'} for {seconds:.0f} s: {list(shown.values())}", flush=True)
    return list(shown.values())


serve(ORDINARY_S)
for name in sys.argv[4:]:
    serve(60, name)
    serve(dice.uniform(22, 32))
