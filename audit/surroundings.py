"""Drills of what lies around a cluster, and of what takes long: a backup of the metadata, certificates, the installer, the alerts, expiry and large counts."""

import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import traffic
from cluster import MAGPIE
from run import fetch, magpie
from stage import PORTS, WINDOW_MS, WITHOUT_DATA, address_of, drill
from users import java
from wire import call, knock, use_secrets

ROOT = Path(MAGPIE).parent


@drill
def metadata_backup(stage):
    """All voters are put back to a copy that lacks a takeover, and the metadata is restored from the disks as the documents say."""
    stage.found()
    stage.begin()
    stage.send(stage.nodes, SIGSTOP)
    for node in stage.nodes:
        shutil.copytree(stage.data(node) / "voter", stage.dir / f"backup-{node}")
    stage.send(stage.nodes, SIGCONT)
    stage.restart(stage.publisher())
    stage.wait(6, 8)
    stage.kill()
    for node in stage.nodes:
        shutil.rmtree(stage.data(node) / "voter")
        (stage.dir / f"backup-{node}").rename(stage.data(node) / "voter")
    stage.start()

    def says_so():
        return any("older than its disk" in json.dumps(stage.status(node)) for node in stage.nodes)

    said = stage.within(60, says_so)
    stage.expect("P66", said, "`status` does not say that the metadata has gone back", [stage.ask(node, "GET", "/v1/status") for node in stage.nodes])
    stage.wait(10, 12)
    stage.send(stage.nodes, SIGTERM)
    for node in stage.nodes:
        (stage.data(node) / "storage/restore-metadata").touch()
    stage.start()
    stage.settle()


def certify_until(secrets, node, end):
    """Gives the node's certificate another end, by the cluster's own authority."""
    (folder := secrets / "openssl").mkdir(exist_ok=True)
    (folder / "index").write_text("")
    (folder / "ca.cnf").write_text("[ca]\ndefault_ca = it\n[it]\ndatabase = index\nnew_certs_dir = .\nserial = serial\nrand_serial = yes\ndefault_md = sha256\n"
                                   "policy = any\ncopy_extensions = copy\n[any]\ncommonName = supplied\n")
    until = datetime.fromtimestamp(end, timezone.utc).strftime("%Y%m%d%H%M%SZ")
    for command in (f"req -new -key ../{node}.key -subj /CN={node} -addext subjectAltName=IP:127.0.0.1 -addext extendedKeyUsage=serverAuth,clientAuth -out request",
                    f"ca -batch -notext -config ca.cnf -cert ../ca.pem -keyfile ../ca.key -in request -startdate 20000101000000Z -enddate {until} -out ../{node}.pem"):
        subprocess.run(["openssl", *command.split()], cwd=folder, check=True, capture_output=True)


@drill
def certificates(stage):
    """A running node's certificate ends, and another node crashes. Then the certificate is renewed, and the authority is replaced."""
    def turned_away(name, nodes):
        assert knock(address_of("n1")["peer_port"], secrets / "n2.pem", secrets / "n2.key") == "kept", "a good certificate is turned away too"
        for node in nodes:
            for key in PORTS[1:]:
                got = knock(address_of(node)[key], stage.dir / name / "n3.pem", stage.dir / name / "n3.key")
                stage.expect("P83", got != "kept", f"an inner port kept a caller whose certificate is {name}", node, key)

    def is_on_time():
        return ((stage.status("n1") or {}).get("latest_window") or 0) >= traffic.now_ms() // WINDOW_MS - 3

    def roll():
        with stage.unharmed("P69", "a rolling restart"):
            for node in stage.nodes:
                stage.outage([node], SIGTERM, 0, 0)
                stage.settle()

    secrets = stage.dir / "secrets"
    stage.found(secure=True)
    stage.hidden.add("n3")
    stage.begin()
    certify_until(secrets, "n3", end := int(time.time()) + 30)
    stage.restart("n3")
    shutil.copytree(secrets, stage.dir / "expired")
    metrics = stage.ask("n3", "GET", "/metrics")[1].decode()
    told = re.search(r'expiry_timestamp_seconds{certificate="node"} (\S+)', metrics)
    stage.expect("P52", told and float(told[1]) == end, "the metrics do not tell when the certificate ends", told and told[1], end)
    with stage.unharmed("P60", "an expired certificate"):
        time.sleep(max(0, end + 12 - time.time()))
    fetch(stage, stage.url("n1"), f"/v1/windows/{traffic.now_ms() // WINDOW_MS}")  # So that the next crash meets none of those windows.
    turned_away("expired", ["n1", "n2"])
    stage.kill("n1")
    stage.wait(3, 4)
    stage.start("n1")
    stage.wait(15, 16)
    stage.kill("n3")
    stage.expect("P83", stage.is_refused("n3"), "a node starts with an expired certificate")
    stage.kill("n3")
    magpie("secrets", "--dir", secrets, "n3=127.0.0.1")
    renewed = time.monotonic()
    stage.restart("n3")
    stage.hidden.clear()

    shutil.copytree(secrets, stage.dir / "of a former authority")
    magpie("secrets", "--dir", new := stage.dir / "new", "any=localhost")
    (secrets / "ca.pem").write_text((new / "ca.pem").read_text() + (secrets / "ca.pem").read_text())
    shutil.copy(new / "ca.key", secrets)
    use_secrets(secrets)
    stage.until(is_on_time, "results to catch up")  # The backlog of the outage above is no fault of a rolling restart.
    stage.expect("P59", (took := time.monotonic() - renewed) < 90, "slow to recover", took)
    stage.note(f"on time again {took:.0f} s after the renewal")
    roll()
    magpie("secrets", "--dir", secrets, *(f"{node}=127.0.0.1" for node in stage.nodes))
    roll()
    shutil.copy(new / "ca.pem", secrets)
    roll()
    turned_away("of a former authority", stage.nodes)


@drill
def installed(stage):
    """Nodes are placed by `setup` and `install.sh`, and placed again while they run, with a revoked token and other settings."""
    hosts, release, fleet = ["127.0.0.1", "127.0.0.2", "127.0.0.3"], stage.dir / "release", stage.dir / "fleet"
    (release / "bin").mkdir(parents=True)
    shutil.copy(ROOT / "cli/src/release/magpie", release / "bin")
    (release / "lib").symlink_to(ROOT / "cli/target/lib")
    subprocess.run(["mount", "-t", "tmpfs", "none", "/mnt"], check=True)  # `setup` allows no folder under /tmp.

    def install(version, machines):
        (release / "VERSION").write_text(version)
        subprocess.run(["tar", "-czf", stage.dir / "magpie.tar.gz", "-C", stage.dir, "release"], check=True)
        (stage.dir / "machines.toml").write_text(
            f'install_dir = "/mnt/opt"\nconfig_dir = "/mnt/etc"\ndata_dir = "/mnt/data"\n[cluster]\nwindow = "{WINDOW_MS}ms"\n[[machines]]\n'
            f'hosts = {json.dumps(hosts)}\nroles = ["voter", "storage", "shard", "ingest", "api"]\n{machines}')
        done = magpie("setup", stage.dir / "machines.toml", "--out", fleet)
        assert done.returncode == 0, done.stderr
        for host in hosts:
            subprocess.run([fleet / "hosts" / host / "install.sh", stage.dir / "magpie.tar.gz", "--no-systemd"], check=True, capture_output=True)

    def start(*nodes):
        for node in nodes or hosts:
            if not stage.alive(node):
                command = re.search(r"ExecStart=(.*)", Path(f"/mnt/etc/{node}/magpie-{node}.service").read_text())[1].split()
                with open(stage.dir / f"{node}.log", "a") as log:
                    stage.processes[node] = subprocess.Popen(command, stdout=log, stderr=log, env={**os.environ, "MAGPIE_JAVA_OPTS": stage.java_options})
                stage.nodes[node] = {"id": node, "url": stage.url(node), "pid": stage.processes[node].pid, "data_dir": f"/mnt/data/{node}"}

    stage.start, stage.url = start, lambda node: f"https://{node}:7401"
    install("1", 'java_options = ["-Xmx700m"]\n')
    use_secrets(fleet / "secrets")
    for file in Path("/mnt/etc").glob("*/*"):
        stage.expect("P83", file.name != "ca.key" and file.suffix != ".token" and not file.stat().st_mode & 0o007, "a secret is given away", file)
    tokens = fleet / "secrets/tokens.toml"
    leaver = {"Authorization": "Bearer " + magpie("token", "add", "--file", tokens, "leaver", "read").stdout.decode().strip()}
    install("1", 'java_options = ["-Xmx700m"]\n')
    stage.start()
    stage.settle()
    stage.begin()
    stage.expect("P82", stage.ask(hosts[0], "GET", "/v1/status", headers=leaver)[0] == 200, "an installed token is refused")
    with stage.unharmed("P69", "a new installation and a rolling restart"):
        magpie("token", "revoke", "--file", tokens, "leaver")
        install("2", "")
        refused = stage.within(2, lambda: all(stage.ask(host, "GET", "/v1/status", headers=leaver)[0] == 401 for host in hosts))
        stage.expect("P84", refused, "a revoked token lasts after a new installation")
        for host in hosts:
            stage.outage([host], SIGTERM, 0, 0)
            stage.settle()
    running = Path(f"/proc/{stage.nodes[hosts[0]]['pid']}/cmdline").read_text().split("\0")
    stage.expect("P69", "-Xmx700m" not in running, "a node keeps `java_options` that were taken out of the list of machines")


@drill
def alerts(stage):
    """A real Prometheus with the shipped rules, but without their waiting times, watches a cluster that is healthy and then loses its voters."""
    def query(path):
        status, body, _ = call("http://127.0.0.1:9090", "GET", f"/api/v1/{path}")
        return json.loads(body)["data"] if status == 200 else None

    def firing():
        return {alert["labels"]["alertname"] for alert in query("alerts")["alerts"]}

    def expect_alerts(when, *names):
        stage.expect("P52", stage.within(40, lambda: firing() >= set(names)), f"an alert is silent {when}", set(names) - firing(), firing())

    stage.add("n4", roles=WITHOUT_DATA)
    stage.found()
    stage.begin()
    rules = (ROOT / "monitoring/alerts.yml").read_text()
    (stage.dir / "alerts.yml").write_text(re.sub(r" +for: .*\n", "", rules))
    (stage.dir / "prometheus.yml").write_text((ROOT / "monitoring/prometheus.yml").read_text().replace("10s", "1s").replace(':7403"', ':7403", "127.0.0.1:7404"'))
    prometheus = subprocess.Popen(["prometheus", "--config.file", "prometheus.yml", "--web.listen-address", "127.0.0.1:9090"], cwd=stage.dir, stderr=subprocess.DEVNULL)
    stage.until(lambda: "magpie_published_events_total" in (query("label/__name__/values") or []), "a scrape")
    stage.wait(8, 9)
    absent = set(re.findall(r"\b(?:magpie|jvm)_\w+", rules)) - set(query("label/__name__/values")) - {"magpie_certificate_expiry_timestamp_seconds"}
    stage.expect("P52", not absent, "an alert needs a metric that no node has", absent)
    stage.expect("P52", not firing() & {"MagpieUnreachable", "MagpieResultsStalled", "MagpieNoQuorum", "MagpieStorageFull", "MagpieTimeDisputed"},
                 "a critical alert on a healthy cluster", firing())
    stage.kill("n1")
    expect_alerts("without one voter", "MagpieNodeDown", "MagpieVoterMissing", "MagpieTooFewCopies")
    stage.kill("n2")
    expect_alerts("without two voters", "MagpieNoQuorum", "MagpieResultsStalled", "MagpieNodeNotReady")
    withdrawn = stage.within(35, lambda: b"\nmagpie_window_events" not in stage.ask("n4", "GET", "/metrics")[1])
    stage.expect("P52", withdrawn, "an overdue answer is not withdrawn")
    for survivor in ("n3", "n4"):
        stage.kill()
        expect_alerts("without any node", "MagpieUnreachable")
        stage.start(survivor)
        stage.expect("P52", stage.within(30, lambda: stage.ask(survivor, "GET", "/metrics")[0] == 200), "no scrape is answered before the node has joined")
        stage.within(10, lambda: "MagpieUnreachable" not in firing())
        expect_alerts(f"when {survivor} alone has started again", "MagpieNoQuorum")
    prometheus.kill()
    stage.start()
    stage.settle()


@drill
def expiry(stage):
    """Ranges are asked for while results expire, across a crash of all and a clean stop. What they include must be true, and what they lack named."""
    retention = 25
    stage.found(cluster__retention="10s", cluster__results_retention=f"{retention}s")
    load = subprocess.Popen([MAGPIE, "load", "--url", ",".join(stage.urls()), "--rate", "2k", "--sources", "8", "--duration", "120s"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    results, gone, ranges, began = {}, {}, [], time.time()
    mishaps = [(40, lambda: stage.outage(list(stage.nodes), SIGKILL, 5, 8)), (70, lambda: stage.outage([stage.publisher()], SIGTERM, 0, 1))]
    while time.time() < began + 110:
        if mishaps and time.time() > began + mishaps[0][0]:
            mishaps.pop(0)[1]()
        node = stage.pick()[0]
        status, body = stage.ask(node, "GET", f"/v1/windows?from=0&to={2**40}", timeout=3)
        for line in body.splitlines() * (status == 200):
            stage.expect("P7", results.setdefault(json.loads(line)["window"], line) == line, "a result changed", line[:100])
        if not results:
            continue
        window = stage.rng.randint(max(min(results), max(results) - 2 * retention), max(results))
        status = stage.ask(node, "GET", f"/v1/windows/{window}", timeout=3)[0]
        early = time.time() < (window + 1) * WINDOW_MS / 1000 + retention
        stage.expect("P56", status in (0, 200, 429, 503) or (status == 410 and not early), "a published window is refused", node, window, status)
        gone[window] = gone.get(window) or status == 410
        for route in ("rollup", "series", "merchants/nobody"):
            status, body = stage.ask(node, "GET", f"/v1/{route}?from={window}&to={max(results)}", timeout=3)
            stage.expect("P48", status in (0, 200, 429, 503), "a range is refused", route, window, status, body[:200])
            if status == 200:
                ranges.append((route, json.loads(body), time.time()))
        time.sleep(0.1)
    load.kill()
    stage.expect("P56", any(gone.values()), "no result expired")
    events = {window: json.loads(line)["events"] for window, line in results.items()}
    for route, answer, when in ranges:
        reasons = {window: gap["reason"] for gap in answer["missing"] for window in range(gap["from"], gap["to"] + 1) if gap["reason"] != "shards"}
        wrong = {window: reason for window, reason in reasons.items() if reason != "expired" or when < (window + 1) * WINDOW_MS / 1000 + retention}
        stage.expect("P48", not wrong and (answer["status"] == "partial") == bool(answer["missing"]), "a wrong reason", route, when, wrong)
        for part in [answer] if route == "rollup" else answer["points"]:
            due = [events.get(window) for window in range(part["from"], part["to"] + 1) if window not in reasons]
            if None not in due:
                stage.expect("P47" if route == "rollup" else "P50", part["events"] == sum(due), "a wrong total", route, part["from"], part["to"], answer["missing"])


@drill
def day_long_leap(stage):
    """All clocks go ahead by more than the 25 hours for which summaries are kept, and an operator follows them. Nothing may expire."""
    window_s, hours = 10, 26
    stage.record["window_ms"] = window_s * 1000
    stage.found(cluster__window=f"{window_s}s")
    first = traffic.now_ms() // 1000 // window_s
    magpie("load", "--url", stage.url("n1"), "--rate", "2k", "--sources", 8, "--duration", "12s")
    fetch(stage, stage.url("n1"), f"/v1/windows/{(last := traffic.now_ms() // 1000 // window_s)}")
    questions = {f"/v1/{route}?from={first}&to={last}": promise for route, promise in
                 (("windows", "P56"), ("replay", "P55"), ("rollup", "P49"), ("series", "P49"), ("merchants/nobody", "P49"))}
    before = {path: fetch(stage, stage.url("n1"), path) for path in questions}
    for node in stage.nodes:
        stage.set_clock(node, hours * 3600)
    stage.until(lambda: stage.ask("n1", "POST", "/v1/clock/leap")[0] == 200, "the leap")
    for turn in range(2):
        fetch(stage, stage.url("n1"), f"/v1/windows/{traffic.now_ms() // 1000 // window_s + hours * 3600 // window_s}")
        for node in stage.nodes:
            for path, promise in questions.items():
                after = fetch(stage, stage.url(node), path)
                stage.expect(promise, after == before[path], "an answer changed with the leap", turn, node, path, after[:300])
        whole = json.loads(fetch(stage, stage.url("n2"), f"/v1/rollup?from={first}&to={first + 8900}"))
        known = json.loads(before[f"/v1/rollup?from={first}&to={last}"])
        stage.expect("P47", (whole["events"], whole["missing"]) == (known["events"], known["missing"]), "a long rollup is wrong", whole["events"], whole["missing"])
        if turn == 0:
            stage.restart()


@drill
def large_counts(stage):
    """The summary library, with counts beyond 2^32."""
    done = subprocess.run(java("LargeCounts.java", stage.rng.getrandbits(60)), capture_output=True, text=True)
    for line in [*done.stdout.splitlines(), done.stderr if done.returncode else "ok"]:
        stage.expect("P90", line == "ok", "the library is wrong", line)


@drill
def long_grace(stage):
    """A grace of 6 s tells an early close from a late one even on busy processors. A session leaves, and the publisher crashes."""
    def delay_of_next_results():
        windows = range((first := traffic.now_ms() // WINDOW_MS + 1), first + 5)
        return min(fetch(stage, stage.url("n1"), f"/v1/windows/{w}") and time.time() - (w + 1) * WINDOW_MS / 1000 for w in windows)

    stage.found(cluster__grace="6s", cluster__spread=1)
    load = subprocess.Popen([MAGPIE, "load", "--url", ",".join(stage.urls()), "--rate", "2k", "--sources", "16", "--duration", "200s"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    for turn in range(2):
        stage.wait(15, 16)
        leaver = traffic.document("leaver", f"s{turn}", 0, [(traffic.now_ms(), "leaver", "hot", "rare", i) for i in range(1000)])
        stage.until(lambda: stage.ask("n2", "POST", "/v1/events", json.dumps({**leaver, "watermark_ms": 2**50}))[0] == 200, "a receipt")
        stage.expect("P35", (delay := delay_of_next_results()) < 3, "a window waits for the grace, though all are done", turn, delay)
        stage.note(f"the quickest result took {delay:.2f} s")
        stage.restart(stage.publisher())
    load.kill()


def outlast_retention(stage, count, paused):
    """Pauses some nodes for longer than the retention. Every group's events must be replayable through the last node for their retention all the same."""
    retention = int(stage.common["cluster.retention"].rstrip("s"))
    stage.found(count)
    asked = max(stage.nodes)
    load = subprocess.Popen([MAGPIE, "load", "--url", ",".join(stage.urls()), "--rate", "2k", "--sources", "64", "--duration", "200s"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stage.wait(12, 13)
    stage.settle()
    fetch(stage, stage.url(asked), f"/v1/windows/{(window := traffic.now_ms() // WINDOW_MS)}")
    owners = [group["owner"] for group in stage.status(asked)["groups"]]

    def watch(group):
        """For how long the group's replay worked until it expired."""
        served, statuses = 0, []
        while 410 not in statuses and len(statuses) < 150:
            began = time.time()
            statuses.append(stage.ask(asked, "GET", f"/v1/replay?from={window}&to={window}&group={group}", timeout=3)[0])
            time.sleep(0.5)
            served += (time.time() - began) * (statuses[-1] == 200)
        stage.note(f"the replay of group {group} of {owners[group]} worked for {served:.0f} s: {statuses}")
        return served

    with ThreadPoolExecutor(len(owners)) as pool:
        watched = pool.map(watch, range(len(owners)))
        stage.wait(2, 2)
        stage.outage(paused, SIGSTOP, retention + 5, retention + 6)
        for group, served in enumerate(watched):
            stage.expect("P55", served > 0.75 * retention, "events expired before they had been served for their retention", group, owners[group], served)
    load.kill()


@drill
def unserved_retention(stage):
    """All storage nodes pause, while an owner without a disk runs on. What nobody could replay must not age."""
    stage.common["cluster.retention"] = "20s"
    stage.add("n4", roles=WITHOUT_DATA)
    outlast_retention(stage, 3, ["n1", "n2", "n3"])


@drill
def retention_without_quorum(stage):
    """Two of the three voters pause, so that nobody can take their groups. Three other nodes run on."""
    stage.common["cluster.retention"] = "20s"
    outlast_retention(stage, 5, ["n1", "n2"])
