"""Takes real nodes through what Kubernetes does to the chart's pods, and judges the results.

It needs root, helm, a JDK, curl, iproute2 and PyYAML, and takes some minutes:
    PYTHONPATH=clients/python/src python3 integrations/kubernetes/test/rehearse.py UNPACKED-RELEASE NEW-FOLDER
"""

import argparse
import json
import os
import shutil
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from magpie_client import Client
from pods import Chart, Network, Pod

SERVICE = "magpie.default.svc.cluster.local"
URL = f"https://{SERVICE}:7401"
LIMIT_MS = 1000
STEPS = ["restart", "dead-pod", "upgrade", "crash"]


def say(text: str) -> None:
    print(f"{time.strftime('%T')}.{int(time.time() * 1000) % 1000:03} {text}", flush=True)


class Traffic:
    """Sixteen sources that send about 4,000 events a second in all, and a reader at each node."""

    def __init__(self, secrets: Path, pods: list[Pod], window_s: int) -> None:
        self._window_s = window_s
        self.results: dict[int, dict[str, Any]] = {}
        self._secrets = secrets
        self._clients = [Client(f"api-{number}", URL, ca=secrets / "ca.pem", token_file=secrets / "ingest.token") for number in range(16)]
        self._done = threading.Event()
        self._sender = threading.Thread(target=self._send, daemon=True)
        self._sender.start()
        self._first = self.window_in(0)
        for pod in pods:
            threading.Thread(target=self._read, args=(pod.host,), daemon=True).start()

    def window_in(self, seconds: float) -> int:
        return int((time.time() + seconds) // self._window_s)

    def await_result(self, window: int) -> None:
        while window not in self.results:
            assert self.window_in(-180) < window, f"window {window} has no result"
            time.sleep(0.1)

    def finish(self) -> bool:
        """Whether each event counts once."""
        self._done.set()
        self._sender.join()
        stats = [client.close(60) for client in self._clients]
        self.await_result(self.window_in(2))
        saved, lost = sum(each.saved for each in stats), sum(each.lost for each in stats)
        counted = sum(result["events"] for result in list(self.results.values()))
        cut_short = sum(result["cut_short"] for result in list(self.results.values()))
        say(f"{saved} events saved, {counted} counted, {lost} lost, {sum(each.redated for each in stats)} redated; {cut_short} windows cut short")
        return counted == saved > 0 and not lost

    def _send(self) -> None:
        while not self._done.wait(0.02):
            for client in self._clients:
                for number in range(5):
                    client.record(f"acct-{number}", "eu", 1000)

    def _read(self, host: str) -> None:
        trust = ssl.create_default_context(cafile=self._secrets / "ca.pem")
        token = (self._secrets / "read.token").read_text().strip()
        while True:
            try:
                with closing(HTTPSConnection(host, 7401, timeout=3, context=trust)) as connection:
                    last = max(list(self.results), default=self._first - 1)
                    connection.request("GET", "/v1/stream", headers={"Authorization": f"Bearer {token}", "Last-Event-ID": str(last)})
                    for line in connection.getresponse():
                        if line.startswith(b"data:"):
                            result = json.loads(line[5:])
                            self.results.setdefault(result["window"], {**result, "delay_ms": round(time.time() * 1000 - result["end_ms"])})
            except (OSError, HTTPException, ValueError):
                pass
            time.sleep(0.5)


class Rehearsal:
    def __init__(self, options: argparse.Namespace) -> None:
        self._release, self._folder, self._name_lag = options.release.resolve(), options.folder.resolve(), options.name_lag
        self._window_s, self._pause_s = options.window, options.min_ready
        self._secrets = self._folder / "secrets"
        self._folder.mkdir()
        self._network = Network()
        self._magpie("secrets", "--dir", str(self._secrets), f"node=*.magpie-nodes.default.svc.cluster.local,{SERVICE}")
        text = {file.name: file.read_text() for file in self._secrets.iterdir()}
        self._chart = Chart(
            {"image": "magpie", "replicas": options.nodes, "voters": 5 if options.nodes >= 5 else 3, "minReadySeconds": options.min_ready,
             "javaOptions": options.java_options, "config": f'[cluster]\nwindow = "{options.window}s"'},
            {"magpie-tls": {"ca.crt": text["ca.pem"], "tls.crt": text["node.pem"], "tls.key": text["node.key"]}, "magpie-tokens": {"tokens.toml": text["tokens.toml"]}})
        self.pods = [Pod(ordinal, self._chart, self._network, self._folder) for ordinal in range(options.nodes)]
        self.failures: list[str] = []

    def run(self, steps: list[str]) -> None:
        self._start_all(self._release)
        traffic = Traffic(self._secrets, self.pods, self._window_s)
        traffic.await_result(traffic.window_in(15))
        image = self._release
        if "restart" in steps:
            with self._judged("rolling restart", traffic):
                self._roll(image)
        if "dead-pod" in steps:
            self._delete_beside_dead_pod(image)
        if "upgrade" in steps:
            old_format = self._format()
            image = self._build_next_release(old_format)
            with self._judged("rolling upgrade", traffic):
                self._roll(image)
                self._magpie("upgrade", "--finalize", "--url", URL)
            assert self._format() == old_format + 1
        if "crash" in steps:
            for pod in self.pods:
                pod.kill()
            self._start_all(image)
            traffic.await_result(traffic.window_in(0))
            say("results are back")
        if not traffic.finish():
            self.failures.append("the count of events")

    def _magpie(self, *arguments: str) -> bytes:
        variables = {"MAGPIE_CA": str(self._secrets / "ca.pem"), "MAGPIE_TOKEN_FILE": str(self._secrets / "admin.token"), "MAGPIE_JAVA_OPTS": "-Xshare:auto"}
        return subprocess.check_output([self._release / "bin/magpie", *arguments], env={**os.environ, **variables})

    def _format(self) -> int:
        return json.loads(self._magpie("status", "--json", "--url", URL))["format"]

    def _start_all(self, image: Path) -> None:
        began = time.monotonic()
        say("all pods start")
        for ordinal, pod in enumerate(self.pods):
            pod.start(image, self._name_lag + 10 + ordinal)
        for pod in self.pods:
            pod.await_ready()
        self._network.publish(SERVICE, [pod.address for pod in self.pods])
        say(f"all are ready after {time.monotonic() - began:.0f} s; the last name came after {self._name_lag + 9 + len(self.pods)} s")

    def _roll(self, image: Path) -> None:
        for pod in reversed(self.pods):
            # The worst moment: its logs are on their way when the window ends.
            time.sleep(-(time.time() + self._pause_s + 0.25) % self._window_s)
            say(f"{pod.name} stops")
            self._network.publish(SERVICE, [other.address for other in self.pods if other is not pod])
            pod.stop()
            say(f"{pod.name} starts")
            pod.start(image, self._name_lag)
            pod.await_ready()
            say(f"{pod.name} is ready")
            self._network.publish(SERVICE, [each.address for each in self.pods])

    def _delete_beside_dead_pod(self, image: Path) -> None:
        self.pods[0].kill()
        hook = self.pods[-1].begin_hook()
        time.sleep(self._pause_s + 125)
        assert hook.poll() is None, "a second node would have stopped"
        self.pods[0].start(image, self._name_lag)
        assert hook.wait(300) == 0
        self._network.publish(SERVICE, [pod.address for pod in self.pods])
        say("a deleted pod ran on until the dead one was back")

    @contextmanager
    def _judged(self, step: str, traffic: Traffic) -> Iterator[None]:
        first = traffic.window_in(0)
        yield
        last = traffic.window_in(0)
        traffic.await_result(last)
        results = sorted((traffic.results[window] for window in range(first, last + 1)), key=lambda result: result["delay_ms"])
        flawed = sum(result["status"] != "complete" or result["cut_short"] for result in results)
        redated = sum(result["redated_events"] for result in results)
        latest = ", ".join(f"{result['delay_ms']} ms after {time.strftime('%T', time.localtime(result['end_ms'] / 1000))}" for result in results[-4:])
        say(f"{step}: {len(results)} results, {flawed} partial or cut short, {redated} events redated; median {results[len(results) // 2]['delay_ms']} ms, latest {latest}")
        if flawed or results[-1]["delay_ms"] > LIMIT_MS:
            self.failures.append(step)

    def _build_next_release(self, old_format: int) -> Path:
        """This release with a Version that knows one more format, as in RollingUpgradeIT."""
        image, source = self._folder / "next", self._folder / "Version.java"
        shutil.copytree(self._release, image)
        source.write_text(f'package dev.magpie.protocol; public final class Version {{ public static final Release RELEASE = new Release("next", {old_format}, {old_format + 1}); }}')
        jar = next(image.glob("lib/*magpie-protocol*.jar"))
        subprocess.run(["javac", "-proc:none", "-cp", jar, "-d", self._folder, source], check=True)
        subprocess.run(["jar", "uf", jar, "-C", self._folder, "dev"], check=True)
        return image


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("release", type=Path)
    parser.add_argument("folder", type=Path, help="gets the volumes and the logs")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--window", type=int, default=10, help="in seconds")
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS)
    parser.add_argument("--name-lag", type=int, default=5, help="seconds until a new pod's name leads to it; ten more when all start")
    parser.add_argument("--min-ready", type=int, default=10, help="the chart's minReadySeconds")
    parser.add_argument("--java-options", default="", help="the chart's javaOptions")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.isolated:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, "-B", *sys.argv, "--isolated"])
    rehearsal = Rehearsal(options)
    rehearsal.run(options.steps)
    sys.exit(f"FAILED: {', '.join(rehearsal.failures)}" if rehearsal.failures else 0)


if __name__ == "__main__":
    main()
