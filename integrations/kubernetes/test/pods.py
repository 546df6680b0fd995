"""Runs the rendered chart's pods as processes, each in namespaces of its own. It stands in for the kubelet and the name server."""

import itertools
import json
import os
import re
import shlex
import ssl
import subprocess
import threading
import time
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

import yaml  # type: ignore

HERE = Path(__file__).resolve().parent
ENTRYPOINT = json.loads(re.findall(r"(?m)^ENTRYPOINT (.*)", (HERE.parent / "Dockerfile").read_text())[0])


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Network:
    """A bridge and a hosts file. The caller has network and mount namespaces of its own."""

    def __init__(self) -> None:
        sh("""mount -t tmpfs none /run
              for folder in /etc /opt /var/lib; do
                mkdir -p /run/upper$folder /run/work$folder
                mount -t overlay none -o lowerdir=$folder,upperdir=/run/upper$folder,workdir=/run/work$folder $folder
              done
              sed -i 's/^hosts:.*/hosts: files/' /etc/nsswitch.conf
              ip link set lo up
              ip link add name pods address 02:00:00:00:00:01 up type bridge
              ip address add 10.74.0.1/24 dev pods""")
        self._numbers = itertools.count(2)
        self._names = {"localhost": ["127.0.0.1"]}
        self._lock = threading.Lock()

    def attach(self) -> str:
        """A new address, in a namespace of that name."""
        number = next(self._numbers)
        address = f"10.74.0.{number}"
        sh(f"""ip netns add {address}
               ip link add name pod{number} up master pods type veth peer name eth0 netns {address}
               ip -n {address} address add {address}/24 dev eth0
               ip -n {address} link set eth0 up
               ip -n {address} link set lo up""")
        return address

    def detach(self, address: str) -> None:
        """Nothing answers there any more, not even with a reset."""
        sh(f"ip -n {address} link delete eth0; ip netns delete {address}")

    def publish(self, name: str, addresses: list[str]) -> None:
        with self._lock:
            self._names[name] = addresses
            Path("/etc/hosts.new").write_text("".join(f"{address} {host}\n" for host, some in self._names.items() for address in some))
            os.rename("/etc/hosts.new", "/etc/hosts")


class Chart:
    def __init__(self, values: dict[str, object], secrets: dict[str, dict[str, str]]) -> None:
        rendered = subprocess.check_output(["helm", "template", "magpie", str(HERE.parent / "chart"), "-n", "default", "-f", "-"], input=json.dumps(values), text=True)
        objects = list(yaml.safe_load_all(rendered))
        self.set: dict[str, Any] = next(each["spec"] for each in objects if each["kind"] == "StatefulSet")
        self.pod: dict[str, Any] = self.set["template"]["spec"]
        self.container: dict[str, Any] = self.pod["containers"][0]
        self._maps = {each["metadata"]["name"]: each["data"] for each in objects if each["kind"] == "ConfigMap"}
        self._secrets = secrets

    def files_of(self, volume: dict[str, Any]) -> dict[str, str]:
        if "configMap" in volume:
            return self._maps[volume["configMap"]["name"]]
        sources = volume.get("projected", {}).get("sources", [])
        return {name: text for source in sources for name, text in self._secrets[source["secret"]["name"]].items()}


class Pod:
    def __init__(self, ordinal: int, chart: Chart, network: Network, folder: Path) -> None:
        self.name = f"magpie-{ordinal}"
        self.host = f"{self.name}.{chart.set['serviceName']}.default.svc.cluster.local"
        self.address = ""
        self._chart, self._network, self._folder = chart, network, folder / self.name
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, image: Path, name_lag: float) -> None:
        """Its name leads to its former address, or nowhere, for `name_lag` seconds."""
        self.address = self._network.attach()
        container, user = self._chart.container, self._chart.pod["securityContext"]
        self._fill_volumes(user["fsGroup"])
        mounts = [(image, "/opt/magpie"), *((self._folder / mount["name"], mount["mountPath"]) for mount in container["volumeMounts"])]
        script = "".join(f"mkdir -p {path}; mount --bind {shlex.quote(str(source))} {path}; " for source, path in mounts)
        command = ["setpriv", f"--reuid={user['runAsUser']}", f"--regid={user['runAsGroup']}", f"--groups={user['fsGroup']}", "--no-new-privs", "--bounding-set=-all"]
        script += f"hostname {self.name}; cd /; exec {shlex.join(command + ENTRYPOINT + container['args'])}"
        with open(self._folder.with_suffix(".log"), "ab") as log:
            self._process = subprocess.Popen([*self._enter(), "unshare", "--mount", "--uts", "sh", "-ec", script], env=self._environment(), stdout=log, stderr=log)
        threading.Timer(name_lag, self._network.publish, (self.host, [self.address])).start()

    def await_ready(self) -> None:
        for kind in "startupProbe", "livenessProbe", "readinessProbe":
            probe, deadline = self._chart.container[kind], time.monotonic() + 180
            while not self._passes(probe):
                assert self._process and self._process.poll() is None, f"{self.name} has exited"
                assert time.monotonic() < deadline, f"{self.name} fails its {kind}"
                time.sleep(probe["periodSeconds"])

    def begin_hook(self) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(self._enter() + self._chart.container["lifecycle"]["preStop"]["exec"]["command"], env=self._environment(), stdout=subprocess.DEVNULL)

    def stop(self) -> None:
        assert self._process
        assert self.begin_hook().wait() == 0
        self._process.terminate()
        self._process.wait(self._chart.pod["terminationGracePeriodSeconds"])
        self.kill()

    def kill(self) -> None:
        if self._process:
            self._network.detach(self.address)
            self._process.kill()
            self._process.wait()
            self._process = None

    def _enter(self) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.address}"]

    def _fill_volumes(self, group: int) -> None:
        volumes = self._chart.pod["volumes"]
        subprocess.run(["rm", "-rf", *(self._folder / volume["name"] for volume in volumes)], check=True)
        for volume in volumes + [claim["metadata"] for claim in self._chart.set["volumeClaimTemplates"]]:
            folder, files = self._folder / volume["name"], self._chart.files_of(volume)
            folder.mkdir(parents=True, exist_ok=True)
            os.chown(folder, 0, group)
            folder.chmod(0o2755 if files else 0o2775)
            for name, text in files.items():
                (folder / name).write_text(text)
                (folder / name).chmod(volume.get("projected", {}).get("defaultMode", 0o644))

    def _environment(self) -> dict[str, str]:
        variables = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"}
        for variable in self._chart.container["env"]:
            if "valueFrom" in variable:
                variables[variable["name"]] = {"metadata.name": self.name}.get(variable["valueFrom"]["fieldRef"]["fieldPath"], "")
            else:
                variables[variable["name"]] = re.sub(r"\$\((\w+)\)", lambda name: variables[name[1]], variable["value"])
        return variables

    def _passes(self, probe: dict[str, Any]) -> bool:
        port = next(port["containerPort"] for port in self._chart.container["ports"] if port["name"] == probe["httpGet"]["port"])
        # The kubelet checks no certificate either.
        connection = HTTPSConnection(self.address, port, timeout=probe["timeoutSeconds"], context=ssl._create_unverified_context())
        try:
            connection.request("GET", probe["httpGet"]["path"])
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False
        finally:
            connection.close()
