"""Drills with callers who have no right to what they ask, ask too much, or ask in odd ways. Ordinary senders go on beside them."""

import itertools
import json
import select
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from signal import SIGKILL, SIGSTOP
from urllib.parse import quote

import pressure
import spans
from cluster import MAGPIE
from judges import answers
from run import magpie
from stage import PORTS, WITHOUT_DATA, address_of, drill
from traffic import AWKWARD, REGIONS, document, draw, now_ms
from wire import TOKENS, bearer, call, connect, knock

OPEN_TO_ALL = ("/", "/-/healthy", "/-/ready", "/openapi.json", "/assets/{version}/{file}")
FOR_SENDERS = ("/v1/events", "/v1/withdrawals", "/v1/traces")


def routes(stage):
    """Each route of the node's own OpenAPI document, with the statuses that it lists."""
    paths = json.loads(stage.ask("n1", "GET", "/openapi.json")[1])["paths"]
    return {(method.upper(), path): set(map(int, route["responses"]))
            for path, methods in paths.items() for method, route in methods.items() if method != "parameters"}


def filled(path):
    return path.format(id="n2", name="eu-west-1", window=0)


def add_token(stage, name, *options):
    TOKENS[name] = magpie("token", "add", "--file", stage.dir / "secrets/tokens.toml", name, *options).stdout.decode().strip()
    stage.until(lambda: all(stage.ask(node, "GET", "/v1/status", scope=name)[0] in (200, 403) for node in stage.nodes), "a new token")


def offer(stage, token, source, session="s", sequence=0, region="eu-west-1", batch=None, node=None):
    """Sends a recorded batch of one event until the answer is not a passing one, and gives the status and the batch."""
    batch = batch or stage.load.batch(source, session, sequence, [(now_ms(), source, "hot", region, stage.rng.getrandbits(30))], "new-region")

    def answered():
        url, began = stage.url(node or stage.pick()[0]), time.time()
        status, body, headers = call(url, "POST", "/v1/events", json.dumps(document(*batch["id"], batch["events"])), scope=token)
        batch["attempts"].append({"url": url, "began": began, "ended": time.time(), "status": status, "body": body,
                                  "retry_after": headers.get("retry-after")})
        return status not in (0, 503)
    stage.until(answered, "an answer")
    status = batch["attempts"][-1]["status"]
    if status == 429:
        batch["kind"] = "abandoned"
    return status, batch


def overheard(command, certificate=()):
    """What the command sends to a listener that is no node of that name, on its first connection."""
    heard, context = [], ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(0.1)
        url = f"{'https' if certificate else 'http'}://127.0.0.1:{server.getsockname()[1]}"
        process = subprocess.Popen([MAGPIE, *command, "--url", url], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if certificate:
            context.load_cert_chain(*certificate)
        while process.poll() is None and not select.select([server], [], [], 0.1)[0]:
            pass
        with suppress(OSError), server.accept()[0] as link:
            link.settimeout(4)
            link = context.wrap_socket(link, server_side=True) if certificate else link
            while data := link.recv(65536):
                heard.append(data)
        process.kill()
    return b"".join(heard)


@drill
def gates(stage):
    """Every route is asked with every wrong token and from another site, and every inner port by strangers."""
    stage.found(secure=True)
    stage.begin()
    TOKENS["false"] = TOKENS["admin"][:-4] + TOKENS["read"][-4:]
    for scope in ("ingest", "read", "replay", "admin"):
        add_token(stage, f"only-{scope}", scope)
    for method, path in (route for route in routes(stage) if route[1] not in OPEN_TO_ALL):
        needed = "ingest" if path in FOR_SENDERS else "replay" if path in ("/v1/replay", "/v1/query") else "read" if method == "GET" else "admin"
        body = None if method == "GET" else "{}"
        for token in {"none", "false", "only-ingest", "only-read", "only-replay", "only-admin"} - {f"only-{needed}"}:
            status = call(stage.url(stage.pick()[0]), method, filled(path), body, scope=token)[0]
            stage.expect("P82", status == (403 if token.startswith("only") else 401), "let in", method, path, token, status)
        for site in [{"Origin": "https://elsewhere.example"}, {"Origin": "null"}, {"Sec-Fetch-Site": "cross-site"}] * (method != "GET"):
            status = stage.ask("n1", method, filled(path), body, headers=site, scope="admin")[0]
            stage.expect("P86", status == 403, "another site's page was not refused", method, path, site, status)

    magpie("secrets", "--dir", stage.dir / "foreign", "n1=127.0.0.1")
    for node, key, certificate in itertools.product(stage.nodes, PORTS[1:], [(), (stage.dir / "foreign/n1.pem", stage.dir / "foreign/n1.key")]):
        stage.expect("P83", knock(address_of(node)[key], *certificate) != "kept", "an inner port kept a stranger", node, key, certificate)
    stage.add("n9", hidden=True, voters=None, security=None, storage__copies=1, listen="0.0.0.0")
    stage.expect("P83", stage.is_refused("n9"), "a plain node listens beyond loopback")
    stage.kill("n9")
    del stage.nodes["n9"]

    secrets, token = stage.dir / "secrets", TOKENS["admin"].encode()
    magpie("secrets", "--dir", secrets, "elsewhere=elsewhere.example")
    assert token in overheard(["status"], (secrets / "n1.pem", secrets / "n1.key")), "the listener hears nothing"
    for command in (["status"], ["top", "--once"], ["load", "--rate", "10", "--sources", "1"]):
        for certificate in ((), (secrets / "elsewhere.pem", secrets / "elsewhere.key")):
            stage.expect("P86", token not in overheard(command, certificate), "a token went astray", command, certificate)

    with closing(connect(stage.url("n2"), 20)) as stream:
        stream.request("GET", "/v1/stream", headers=bearer("only-read"))
        answer = stream.getresponse()
        magpie("token", "revoke", "--file", secrets / "tokens.toml", "only-read")
        revoked = time.time()
        refused = stage.within(2, lambda: all(stage.ask(node, "GET", "/v1/regions", scope="only-read")[0] == 401 for node in stage.nodes))
        with suppress(Exception):
            while answer.readline() and time.time() < revoked + 10:
                pass
        stage.expect("P84", answer.status == 200 and refused and time.time() < revoked + 5, "a revoked token lasts", refused, time.time() - revoked)

    stage.ask("n3", "POST", "/v1/nodes/n2/give-up", scope="only-admin")
    logged = stage.within(5, lambda: any("only-admin" in line and "/give-up" in line for line in (stage.dir / "n3/node.log").open()))
    stage.expect("P87", logged, "an administrative request is not logged")


@drill
def token_limits(stage):
    """A token uses up its sources, sessions and regions. That holds after a crash of all, harms no other, and survives a rotation."""
    stage.found(secure=True, cluster__spread=1)  # So every group sees every source.
    stage.begin()
    add_token(stage, "shop", "ingest", "--source", "shop-*", "--max-sources", 3, "--max-sessions", 6, "--max-regions", 2)
    saved = [offer(stage, "shop", f"shop-{i % 3}", f"s{i}", region=f"shop-{i % 2}") for i in range(6)]
    stage.expect("P85", all(status == 200 for status, _ in saved), "refused within its limits", [status for status, _ in saved])
    for turn, node in enumerate([*stage.nodes] * 2):
        if turn == 3:
            stage.restart()
        for token, source, session, region, due in [
                ("shop", "bank", "s", "shop-0", 403), ("ingest", "shop-0", "s0", "shop-0", 403), ("shop", "shop-9", "s", "shop-0", 429),
                ("shop", "shop-0", "new", "shop-0", 429), ("shop", "shop-1", "s1", "third", 400)]:
            status = offer(stage, token, source, session, 100 + turn, region, node=node)[0]
            stage.expect("P85", status == due, "a limit does not hold", node, token, source, session, region, status)
        for token, source, session, region in [("shop", "shop-2", "s2", "shop-0"), ("ingest", f"new-{turn}", "s", f"new-{turn}")]:
            stage.expect("P68", offer(stage, token, source, session, 1 + turn, region)[0] == 200, "shut out", token, source)
    add_token(stage, "shop-2", "ingest", "--source", "shop-*")
    magpie("token", "revoke", "--file", stage.dir / "secrets/tokens.toml", "shop")
    for _, batch in saved:
        stage.expect("P85", offer(stage, "shop-2", None, batch=batch)[0] == 200, "a retry fails after a rotation", batch["id"])


@drill
def hoarder(stage):
    """One source makes sessions until it is refused. Its known sessions, and new sources, go on in the same groups."""
    stage.java_options += " -Xmx400m"
    stage.found(cluster__spread=1)
    stage.begin()
    with stage.unharmed("P68", "a hoarder of sessions"), ThreadPoolExecutor(16) as pool:
        for start in range(0, 20_000, 400):
            if 429 in list(pool.map(lambda i: offer(stage, "ingest", "hoarder", f"h{i}")[0], range(start, start + 400))):
                break
        else:
            stage.expect("P68", False, "one source got 20,000 sessions on a small heap")
    stage.restart(stage.publisher())
    for i in range(50):
        for source, session, sequence in (("hoarder", f"h{i}", 1), (f"newcomer-{i}", "s", 0)):
            stage.expect("P68", offer(stage, "ingest", source, session, sequence)[0] == 200, "shut out", source, session)


@drill
def glutton(stage):
    """One source offers far more than the nodes can take."""
    stage.found()
    stage.begin()
    stage.wait(10, 11)
    with stage.unharmed("P67", "an overload"):
        pressure.overload(stage)
    assert any(answers(batch, 429) for batch in stage.record["batches"]), "the nodes were not overloaded"


@drill
def regrouped_spans(stage):
    """OpenTelemetry spans come again and again in other company, while nodes crash, pause and get an old disk."""
    record = stage.record
    record.update(exports=[], requests=[])
    stage.found()
    stage.begin()
    for index in range(2):
        stage.load.spawn(stage.load.senders, lambda rng, _: spans.regrouper(rng, stage.load, draw), index)
    for harm in (lambda: stage.outage([stage.publisher()], SIGKILL, 2, 4), lambda: stage.outage(stage.pick(), SIGSTOP, 2, 4),
                 lambda: stage.disk_fault("old", everyone=True)):
        stage.wait(5, 7)
        harm()
        stage.settle()
    stage.wait(5, 7)
    stage.end()
    assert any(each["events"] and len(answers(each, 200)) > 1 for each in record["exports"]), "no span was acknowledged twice"
    record["findings"] += [("P80", case) for case in spans.otlp_once(record)]
    record["findings"] += [("P79", case) for case in spans.otlp_answers({"exports": record["requests"]})]


@drill
def idlers(stage):
    """Idle and slow connections crowd every port of a secured cluster, while the publisher crashes."""
    stage.found(secure=True)
    stage.begin()
    with stage.unharmed("P87", "idle connections"), ExitStack() as crowd:
        for turn in range(4):
            for node, key, _ in itertools.product(filter(stage.alive, stage.nodes), PORTS, range(150)):
                with suppress(OSError):
                    crowd.enter_context(socket.create_connection(("127.0.0.1", address_of(node)[key]), 0.05)).send(b"\x16\x03\x01\x3f")
            for node, _ in itertools.product(filter(stage.alive, stage.nodes), range(20)):
                with suppress(OSError):
                    slow = crowd.enter_context(closing(connect(stage.url(node), 1)))
                    slow.request("POST", "/v1/events", b"{", {"Content-Length": 2**24, **bearer("ingest")})
            if turn == 1:
                stage.kill(stage.publisher())
            stage.wait(3, 4)
    stage.start()
    stage.settle()


def colliding(count):
    """Names with one and the same polynomial hash of base 31, whether it is taken forwards or backwards."""
    return [["".join(blocks) for blocks in itertools.islice(itertools.product(choice, repeat=10), count)]
            for choice in (("Aa", "BB", "C#"), ("aA", "BB", "#C"))]


@drill
def colliding_names(stage):
    """Valid batches whose merchants, regions and sessions would all fall into one bucket of a naive hash table."""
    stage.found(cluster__groups=64)
    stage.begin()
    load, rng = stage.load, stage.rng
    with stage.unharmed("P60", "colliding names"):
        for sequence, names in enumerate(colliding(50_000) * 2):
            events = [(now_ms(), "collider", name, names[i % 200], i) for i, name in enumerate(names)]
            load.deliver(rng, load.batch("collider", "s", sequence, events), timeout=60)
            for name in names[:100]:
                load.deliver(rng, load.batch(name, name, sequence, [(now_ms(), name, name, name, 1)]))
        stage.wait(3, 4)


@drill
def deserters(stage):
    """Readers ask one node for a large series, and hang up without waiting."""
    stage.java_options += " -Xmx400m"
    stage.found()
    stage.begin()
    load, rng, done = stage.load, stage.rng, threading.Event()
    for sequence in range(30):
        load.deliver(rng, load.batch("wide", "s", sequence, [(now_ms(), "wide", "hot", f"r{i}", i) for i in range(500)]))
        time.sleep(1)
    request = (f"GET /v1/series?from={stage.record['first']}&to={load.newest} HTTP/1.1\r\nHost: localhost\r\nX-Pad: {'x' * 7000}\r\n"
               f"Content-Length: 16000\r\n\r\n{'x' * 16_000}").encode()

    def desert(_):
        while not done.wait(0.02):
            with suppress(OSError), socket.create_connection(("127.0.0.1", address_of("n1")["port"]), 1) as link:
                link.sendall(request)
                time.sleep(0.02)

    with stage.unharmed("P60", "abandoned reads"), ThreadPoolExecutor(16) as pool:
        pool.map(desert, range(16))
        died = stage.within(45, lambda: not stage.alive("n1"))
        done.set()
    stage.expect("P63", not died and stage.ask("n1", "GET", "/v1/status", timeout=10)[0] == 200, "abandoned reads end or hang a node", died)
    stage.restart("n1")


def odd_lists():
    """Bodies for `PUT /v1/regions`, each with whether the documents call it valid. None means that they do not say."""
    def listing(extra=(), **fields):
        return json.dumps({"regions": [*REGIONS, *extra], **fields}).encode()

    yield from ((listing(limit=limit), False) for limit in (0, -1, 4097, 2**31, 2**32 + 100, 2**64 + 100, 1e400, 100.5, "100", [], True))
    yield from ((listing(fixed=fixed), False) for fixed in ("false", "true", 0, 1, [], {}))
    yield from ((listing([name]), False) for name in ("", "x" * 129, "é" * 65, "\ud800", None, 7, 1.5, True, [], ["a"], {}))
    yield from ((body, False) for body in (
        b"", b"null", b"[]", b"{}", b"7", b'{"regions": null}', b'{"regions": "a"}', b'{"limit": 100}', listing()[:-1], listing() + b"x",
        listing() * 2, b"[" * 100_000, listing(["?"]).replace(b"?", b"\xc0\xaf"), listing(["?"]).replace(b"?", b"\xed\xa0\x80"),
        listing(map(str, range(5000)), limit=4096), b" " * (2**24 + 1)))
    yield from ((body, None) for body in (
        listing(REGIONS), listing(limit=None), listing(limit=100.0), listing(limit=2), listing()[:-1] + b', "regions": []}',
        listing().decode().encode("utf-16"), listing(("\1" * 124 + f"{i:04}" for i in range(4000)), limit=4096),
        listing((f"{i:0128}" for i in range(4000)), limit=4096), listing(other=1)))
    yield from ((body, True) for body in (listing(AWKWARD, limit=100), listing(limit=4096, fixed=True), listing(limit=1024, fixed=False)))


@drill
def odd_orders(stage):
    """An operator's requests with odd bodies, names and numbers, and pairs that exclude each other, sent at the same moment."""
    def ask(method, route, path, body=None, node=None):
        status, answer = stage.ask(node or stage.pick()[0], method, path, body)
        problem = status == 200 or (answer.startswith(b"{") and json.loads(answer).get("status") == status)
        stage.expect("P31", (status in listed[method, route] and problem) or (not status and len(body or "") > 2**24),
                     "not a documented answer", method, path[:100], (body or b"")[-100:], status, answer[:200])
        return status

    def regions():
        return json.loads(stage.ask("n1", "GET", "/v1/regions")[1])

    def shown(expected):
        return stage.within(5, lambda: {**(now := regions()), "regions": set(now["regions"])} == {**expected, "regions": set(expected["regions"])})

    def together(*requests):
        with ThreadPoolExecutor(len(requests)) as pool:
            return list(pool.map(lambda request, node: ask(*request, node=node), requests, stage.pick(len(requests))))

    stage.found(5)
    listed = routes(stage)
    ask("PUT", "/v1/regions", "/v1/regions", json.dumps({"regions": REGIONS}).encode())
    stage.begin()
    for body, valid in odd_lists():
        before, status = regions(), ask("PUT", "/v1/regions", "/v1/regions", body)
        stage.expect("P30", valid in (None, status == 200), "a list was wrongly taken or refused", body[-100:], status)
        if status in (400, 413):
            stage.expect("P30", shown(before), "a refused list changed something", body[-100:])
        elif status == 200:
            stage.expect("P30", not valid or shown({**before, **json.loads(body)}), "the list is not the one that was put", body[-100:])
            stage.expect("P30", len((now := regions())["regions"]) <= now["limit"], "more regions than the limit", body[-100:])
            stage.until(lambda: ask("PUT", "/v1/regions", "/v1/regions", json.dumps({"regions": REGIONS, "limit": 1024}).encode()) == 200, "the list")

    for name in [*(quote(name, safe="") for name in AWKWARD), "..", ".", "%2e%2e", "n1%2F..%2Fn2", "n1%00", "%ff", "n1%20", "x" * 3000]:
        for method, route in listed:
            if "{id}" in route or route == "/v1/regions/{name}":
                status = ask(method, route, route.format(id=name, name=name) + "?node=n4" * ("voters" in route))
                stage.expect("P73" if "give-up" in route else "P70", status != 200, "an unknown name was taken", method, route, name)
        stage.expect("P70", ask("PUT", "/v1/voters/{id}", f"/v1/voters/n1?node={name}") != 200, "a seat went to an unknown name", name)
    for number in ("-1", "0", "x", "", "1.5", 2**63 - 1, 2**63, "1&max_windows=2"):
        ask("POST", "/v1/clock/leap", f"/v1/clock/leap?max_windows={number}")
    for path in ("n1?node=n2", "n4?node=n5", "n1", "n1?node="):
        ask("PUT", "/v1/voters/{id}", f"/v1/voters/{path}")
    stage.expect("P70", ask("DELETE", "/v1/nodes/{id}", "/v1/nodes/n4") == 409, "a running node was removed")

    for _ in range(5):
        names = stage.pick(4)
        statuses = together(*(("PUT", "/v1/nodes/{id}/drain", f"/v1/nodes/{name}/drain") for name in names))
        stage.expect("P70", statuses.count(200) <= 2, "drains leave storage on under three machines", names, statuses)
        for name in names:
            stage.until(lambda: ask("DELETE", "/v1/nodes/{id}/drain", f"/v1/nodes/{name}/drain") == 200, "the end of a drain")
    together(*(("PUT", "/v1/voters/{id}", f"/v1/voters/{old}?node={new}") for old, new in (("n1", "n4"), ("n2", "n4"), ("n3", "n5"), ("n1", "n5"))))
    stage.wait(5, 6)
    stage.restart()
    seated = [node["id"] for node in stage.status("n1")["nodes"] if "voter" in node["roles"]]
    stage.expect("P70", len(seated) == 3, "not three voters", seated)


@drill
def crowd(stage):
    """Over 32 members make a crowd, and over 16 owners need relays. Owners and the publisher crash, or pause just as a window closes."""
    stage.common.update({"cluster.groups": 32, "failure_timeout": "2s"})  # They share few processors.
    for i in range(4, 35):
        stage.add(f"n{i}", hidden=True, roles=WITHOUT_DATA, small=True)
    stage.found()
    stage.begin()
    for index in range(12, 40):
        stage.load.spawn(stage.load.senders, stage.load.sender, f"api-{index}", "s", 0)
    stage.until(lambda: len({group["owner"] for group in (stage.status("n1") or {"groups": []})["groups"]}) > 16, "17 owners")
    for _ in range(4):
        stage.at_close() if stage.rng.random() < 0.5 else stage.kill(stage.publisher(), *stage.rng.sample(sorted(stage.hidden), 2))
        stage.wait(3, 5)
        stage.start()
        stage.settle()
