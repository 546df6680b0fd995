"""What operators do to a running cluster, with faults in the middle of it. Only the documented steps are used."""

import re
import shutil
import subprocess
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

from cluster import FAULTS, MAGPIE, PATIENCE
from wire import call, free_ports


def operate(cluster, *command):
    """An operator repeats a command that fails, as it may while the cluster recovers."""
    def done():
        urls = ",".join(n["url"] for name, n in cluster.nodes.items() if cluster.alive(name))
        try:
            ran = subprocess.run([MAGPIE, *command, "--url", urls], capture_output=True, text=True, timeout=PATIENCE)
        except subprocess.TimeoutExpired:
            return False
        cluster.note(f"magpie {' '.join(command)} gave {ran.returncode}: {(ran.stdout + ran.stderr)[-200:]!r}")
        return ran.returncode == 0
    cluster.until(done, f"magpie {' '.join(command)}", 1)


def replace_voter(cluster, sign=None, old=None, spare=()):
    """The old voter is up, dead or paused, and afterwards comes back with the database that it had."""
    old = old or cluster.rng.choice(cluster.voters)
    new = cluster.rng.choice([n for n in cluster.nodes if n not in (*cluster.voters, *spare)])
    if sign:
        cluster.send([old], sign)
    operate(cluster, "replace-voter", old, new)
    cluster.voters[cluster.voters.index(old)] = new
    cluster.send([old], SIGCONT)
    cluster.start()


def replace_voter_and_crash(cluster):
    replace_voter(cluster, SIGKILL)
    cluster.outage(list(cluster.nodes), SIGKILL, 0, 1)


def drain(cluster, count):
    """A node crashes during the drain. Drained nodes are erased, and since that is no bad disk, so is one more."""
    leaving = cluster.pick(count)
    for node in leaving:
        if node in cluster.voters:
            replace_voter(cluster, old=node, spare=leaving)
    operate(cluster, "drain", "--no-wait", *leaving)
    cluster.outage(cluster.pick(), SIGKILL, 0, 1)
    operate(cluster, "drain", *leaving)
    staying = [n for n in cluster.nodes if n not in leaving]
    cluster.settle(staying)
    for node in leaving:
        cluster.record["surface"][f"{node} is drained, and not ready, at {time.time():.0f}"] = (
            call(cluster.nodes[node]["url"], "GET", "/-/ready", timeout=PATIENCE)[0], 503)
    victim = cluster.rng.choice(staying)
    cluster.send([*leaving, victim], SIGKILL)
    for node in (*leaving, victim):
        cluster.spoil(node, "wiped")
    with Manual(cluster.dir / victim / "node.toml"):  # `cluster start` would bring back the drained too.
        operate(cluster, "remove", *leaving)
        cluster.settle([n for n in staying if n != victim], staying)
    cluster.start()


class Manual:
    """A node that `cluster start` does not know of."""

    def __init__(self, config):
        with open(config.with_name("manual.log"), "a") as log:
            self.process = subprocess.Popen([MAGPIE, "node", "--config", config], stdout=log, stderr=log)

    def __enter__(self):
        return self.process

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()


def twin(cluster, hindered):
    """A voter moves to another address and is paused there. It is replaced under its id, with an empty disk.
    Then it wakes, perhaps while its replacement and a second voter are paused, so that it could make a quorum. It must stop."""
    node, other = cluster.rng.sample(cluster.voters, 2)
    home, base = cluster.dir / f"twin-{time.time():.0f}", free_ports(6)
    config = (cluster.dir / node / "node.toml").read_text()
    for index, port in enumerate(cluster.ports(node).split(", ")):
        config = re.sub(rf"port = {port}\b", f"port = {base + index}", config)
    url = re.sub(r"\d+$", str(base), cluster.nodes[node]["url"])
    cluster.note(f"{node} moves to {url}")
    cluster.send([node], SIGKILL)
    home.mkdir()
    (home / "node.toml").write_text(config)
    shutil.move(cluster.data(node), home / "data")
    with Manual(home / "node.toml") as old:
        cluster.guests = [url]
        cluster.settle([n for n in cluster.nodes if n != node], list(cluster.nodes))
        cluster.wait(2, 4)
        cluster.note("it is paused, and replaced")
        old.send_signal(SIGSTOP)
        cluster.start()
        cluster.wait(0, 4) if hindered else cluster.settle()  # The repair must not need the old process to end.
        paused = [node, other] if hindered else []
        cluster.note(f"it wakes, while {paused} are paused")
        cluster.send(paused, SIGSTOP)
        old.send_signal(SIGCONT)
        cluster.wait(4, 7)
        cluster.send(paused, SIGCONT)
        cluster.until(lambda: old.poll() is not None, f"the replaced {node} to stop")
    cluster.guests = []


FAULTS.update({
    "replace-voter": replace_voter,
    "replace-paused-voter": lambda c: replace_voter(c, SIGSTOP),
    "replace-dead-voter-crash-all": replace_voter_and_crash,
    "drain-one": lambda c: drain(c, 1),
    "drain-two": lambda c: drain(c, 2),
    "twin": lambda c: twin(c, False),
    "twin-in-pause": lambda c: twin(c, True),
})
