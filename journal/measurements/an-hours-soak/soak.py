"""An hour's soak. Run it from a built checkout: soak.py FOLDER. Prints each node's memory every two minutes."""

import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import Counter

FOLDER, MINUTES = sys.argv[1], 62
URLS = [f"http://127.0.0.1:{port}" for port in (29001, 29002, 29003)]
READS = ["windows/latest", "status", "rollup?from=-1h&to=-20s", "rollup?from=-2m&to=-20s", "series?from=-30m&to=-20s",
         "breakdown?from=-1h&to=-20s&by=endpoint", "breakdown?from=-10m&to=-20s&by=endpoint,version", "breakdown?from=-24s&to=-20s&by=status,region",
         "query?from=-24s&to=-20s&failed=true", "replay?from=-22s&to=-20s&source=api-7", "slos/fast", "changes?from=-10m&to=-20s", "../metrics"]
answers = Counter[str]()


def magpie(*words: str) -> None:
    subprocess.run(["./magpie", *words], check=False, stdout=sys.stderr)


def pids() -> list[int]:
    with open(f"{FOLDER}/cluster.json") as file:
        return [node["pid"] for node in json.load(file)["nodes"]]


def read() -> None:
    while True:
        path = random.choice(READS)
        try:
            with urllib.request.urlopen(f"{random.choice(URLS)}/{'v1/' * (path != '../metrics')}{path.removeprefix('../')}", timeout=30) as answer:
                answer.read()
            status = "200"
        except urllib.error.HTTPError as error:
            status = str(error.code)
        except OSError:
            status = "none"
        answers[f"{path.split('?')[0]} {status}"] += 1
        time.sleep(1)


def memory(pid: int) -> dict[str, float]:
    """Direct buffers are what the JVM's native memory tracking calls Other."""
    said = "".join(subprocess.run(["jcmd", str(pid), command], capture_output=True, text=True, check=False).stdout
                   for command in ("GC.class_histogram", "VM.native_memory"))
    with open(f"{FOLDER}/{pid}-{int(time.time())}.txt", "w") as file, open(f"/proc/{pid}/status") as status:
        file.write(said)
        said += status.read()
    patterns = {"live": (r"Total +\d+ +(\d+)", 1e6), "direct": (r"Other \(reserved=\d+KB, committed=(\d+)", 976.6), "resident": (r"VmRSS:\s+(\d+)", 976.6)}
    found = {name: round(int(match[1]) / unit, 1) for name, (pattern, unit) in patterns.items() if (match := re.search(pattern, said))}
    return {**found, "files": len(os.listdir(f"/proc/{pid}/fd")), "threads": len(os.listdir(f"/proc/{pid}/task"))}


os.environ["MAGPIE_NODE_JAVA_OPTS"] = "-XX:NativeMemoryTracking=summary -Xms384m -Xmx1g"
magpie("cluster", "start", "--dir", FOLDER, "--base-port", "29001", "--window", "5s", "--retention", "4m")
magpie("view", "add", "pairs", "--by", "endpoint,version", "--url", URLS[0])
urllib.request.urlopen(urllib.request.Request(f"{URLS[0]}/v1/slos/fast", b'{"period_ms":86400000,"under_us":300000,"target":0.9}', method="PUT"))
load = subprocess.Popen(["./magpie", "load", "--url", ",".join(URLS), "--rate", "300k", "--sources", "200", "--labels", "2000",
                         "--amount-share", "0.5", "--new-key-share", "0.02", "--duration", f"{MINUTES}m"], stdout=sys.stderr)
for _ in range(2):
    threading.Thread(target=read, daemon=True).start()
began = time.time()
for minute in range(2, MINUTES + 1, 2):
    time.sleep(max(0, began + 60 * minute - 15 - time.time()))
    print(json.dumps({"minute": minute, "pids": pids(), "nodes": [memory(pid) for pid in pids()]}), flush=True)
    if minute % 10 == 6:
        os.kill(pids()[2], signal.SIGKILL if minute % 20 == 6 else signal.SIGTERM)
        time.sleep(20)
        magpie("cluster", "start", "--dir", FOLDER)
print("load exited with", load.wait(), dict(sorted(answers.items())), flush=True)
time.sleep(15)
magpie("verify", "--url", URLS[0], "--from", "-100s")
magpie("rollup", "--url", URLS[0], "--last", "2h")
with urllib.request.urlopen(f"{URLS[0]}/v1/rollup?from=-2h&to=-10s") as total, open(f"{FOLDER}/total.json", "wb") as out:
    out.write(total.read())
magpie("cluster", "stop", "--dir", FOLDER)
