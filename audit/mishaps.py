"""Drills in which one machine gets a wrong disk, a wrong file or a wrong neighbour, or an operator acts at a bad moment.

Most of them leave it open how Magpie copes. It may refuse a node or a request, but the record must be right in the end."""

import json
import shutil
import socket
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from signal import SIGCONT, SIGSTOP

from changes import operate
from cluster import MAGPIE
from stage import WITHOUT_DATA, Stage, address_of, drill, voters


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file() and file.name != "lock"}


def voter_files(stage, node, pattern):
    """In the order of the transaction that each one's name gives."""
    return sorted(stage.data(node).glob(f"voter/*/{pattern}.*"), key=lambda file: int(file.suffix[1:], 16))


def metadata_leader(stage):
    def leads(node):
        with suppress(OSError), socket.create_connection(("127.0.0.1", address_of(node)["metadata_port"]), 2) as link:
            link.sendall(b"srvr")
            return b"Mode: leader" in link.makefile("rb").read()
    stage.until(lambda: any(map(leads, stage.voters)), "a leader of the metadata")
    return next(filter(leads, stage.voters), "n1")


def hold_elections(stage, count):
    """Raises the epoch of the metadata, so that these disks would win against those of a younger cluster."""
    for _ in range(count):
        leader = metadata_leader(stage)
        stage.send([leader], SIGSTOP)
        time.sleep(2)
        stage.send([leader], SIGCONT)
        stage.settle()


def start_with_wrong_disk(stage, node, disk, tries):
    """Gives whether each start was refused and left the disk as it was. In the end the node starts empty."""
    stage.kill(node)
    outcomes = []
    for _ in range(tries):
        stage.give_disk(node, disk)
        before = contents(stage.data(node))
        refused = stage.is_refused(node, 15)
        stage.kill(node)
        after = contents(stage.data(node))
        outcomes.append((refused, sorted(str(f.relative_to(stage.data(node))) for f in {*before, *after} if before.get(f) != after.get(f))))
    stage.spoil(node, "wiped")
    stage.start(node)
    stage.settle()
    stage.restart()
    return outcomes


@drill
def foreign_disk(stage):
    """A voter gets the disk of an earlier cluster that had more elections."""
    stage.found()
    hold_elections(stage, 3)
    stage.kill()
    foreign = stage.data("n3").rename(stage.dir / "foreign")
    for node in ("n1", "n2"):
        shutil.rmtree(stage.data(node))
    stage.found()
    stage.begin()
    for refused, changed in start_with_wrong_disk(stage, "n3", foreign, 3):
        stage.expect("P72", refused and not changed, "another cluster's disk was not refused, or was changed", refused, changed)


@drill
def branched_disk(stage):
    """A voter gets its disk from a copy of this very cluster, which has run on its own for a while."""
    stage.found()
    stage.kill()
    for node in stage.nodes:
        shutil.copytree(stage.data(node), stage.dir / f"real-{node}")
    stage.restart()
    hold_elections(stage, 3)
    stage.restart()
    stage.kill()
    branched = stage.data("n3").rename(stage.dir / "branched")
    for node in stage.nodes:
        stage.give_disk(node, stage.dir / f"real-{node}")
    stage.restart()
    stage.hidden.add("n3")
    stage.begin()
    start_with_wrong_disk(stage, "n3", branched, 1)
    stage.hidden.clear()


@drill
def flipped_snapshot(stage):
    """A voter is given a snapshot as an epoch begins. Later all crash, and a bit flips in that snapshot."""
    stage.found()
    stage.begin()
    node = "n3"  # Of equal histories, that of the highest seat wins an election.
    for wiped in (True, False):
        stage.kill(node)
        stage.wait(4, 5)
        if wiped:
            stage.spoil(node, "wiped")
        stage.restart()
        stage.wait(2, 3)
        stage.kill()
        newest = voter_files(stage, node, "snapshot")[-1]
        content = bytearray(newest.read_bytes())
        content[stage.rng.randrange(len(content))] ^= 4
        newest.write_bytes(content)
        stage.note(f"a bit flips in {newest}")
        stage.restart()


@drill
def new_epoch_old_log(stage):
    """All crash just as one voter records a new epoch. Its log and snapshots then go back, but not its epoch."""
    def epochs():
        return {node: next(stage.data(node).glob("voter/*/currentEpoch")).read_bytes() for node in stage.nodes}

    stage.found()
    stage.begin()
    for node in stage.nodes:
        stage.snapshot(node, f"old-{node}")
    stage.restart(stage.publisher())
    stage.wait(2, 3)
    stage.kill()
    before = epochs()
    stage.start()
    stage.until(lambda: epochs() != before, "a new epoch", 0.0002)
    for process in stage.processes.values():
        process.kill()
    stage.kill()
    node = next(node for node, epoch in epochs().items() if epoch != before[node])
    stage.note(f"the epochs are {epochs()}, and the log of {node} goes back")
    for pattern in ("log.*", "snapshot.*", "before.*"):
        for file in stage.data(node).glob(f"voter/*/{pattern}"):
            file.unlink()
        for file in (old := stage.dir.parent / f"old-{node}").glob(f"voter/*/{pattern}"):
            shutil.copy(file, stage.data(node) / file.relative_to(old))
    stage.restart()


@drill
def patchwork_disk(stage):
    """Some of one node's files go back, chosen by chance. A second node lags, and the third is slow to return."""
    stage.found()
    stage.begin()
    for turn in range(3):
        victim, laggard, keeper = stage.pick(3)
        stage.snapshot(victim, f"old-{turn}")
        stage.kill(laggard)
        stage.wait(4, 6)
        stage.kill()
        old, now = stage.dir.parent / f"old-{turn}", stage.data(victim)
        names = sorted({file.relative_to(folder) for folder in (old, now) for file in folder.rglob("*") if file.is_file()})
        for name in stage.rng.sample(names, len(names) // 2):
            (now / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(old / name, now / name) if (old / name).exists() else (now / name).unlink()
            stage.note(f"{name} of {victim} goes back")
        stage.start(victim, laggard)
        stage.wait(10, 12)
        stage.start(keeper)
        stage.settle()


@drill
def give_up(stage):
    """An operator gives up a healthy node, an unknown one, the only damaged one, and one that is gone for good."""
    stage.found()
    stage.begin()
    for name, due in (("n2", 409), ("nobody", 404), ("N2", 404)):
        stage.expect("P73", (status := stage.ask("n1", "POST", f"/v1/nodes/{name}/give-up")[0]) == due, "not refused", name, status)
    laggard, damaged, keeper = stage.pick(3)
    stage.kill(laggard)
    stage.wait(5, 6)
    stage.kill()
    for file in voter_files(stage, damaged, "snapshot") + voter_files(stage, damaged, "log"):
        file.write_bytes(stage.rng.randbytes(2000))
    stage.start(laggard, damaged)
    stage.wait(12, 13)
    stage.ask(laggard, "POST", f"/v1/nodes/{damaged}/give-up")
    stage.wait(12, 13)
    stage.start()
    stage.settle()

    stage.kill()
    gone, *others = stage.pick(3)
    stage.start(*others)
    stage.wait(8, 9)
    operate(stage, "give-up", gone, "--yes")
    since = time.time()
    stage.until(lambda: ((stage.status(others[0]) or {}).get("latest_window") or 0) > since, f"results without {gone}")
    stage.spoil(gone, "wiped")
    stage.start()
    stage.settle()


@drill
def hasty_handover(stage):
    """A seat is passed on while another voter is cut off from the leader. The leader then loses its disk."""
    stage.found(4)
    stage.begin()
    leader = metadata_leader(stage)
    cut, leaver = stage.rng.sample([node for node in stage.voters if node != leader], 2)
    ports = {node: "{{ {quorum_port}, {election_port} }}".format(**address_of(node)) for node in stage.voters}
    with stage.dropping(f"tcp dport {ports[cut]}", *(f"meta skgid {stage.gid(cut)} tcp dport {each}" for each in ports.values())):
        stage.wait(2, 3)
        stage.kill("n4")  # Its groups move, so the metadata changes.
        stage.wait(2, 3)
        stage.start("n4")
        stage.until(lambda: (stage.status("n4") or {}).get("ready"), "n4")
        stage.ask("n4", "PUT", f"/v1/voters/{leaver}?node=n4", timeout=15)
        stage.wait(3, 4)
        stage.kill(leader)
        stage.spoil(leader, "wiped")
        stage.start(leader)
    stage.settle()


def retire_founders(stage, old_disk):
    """The founders' seats pass on, they are removed, and they start again with their old files, as when a rack gets power."""
    founders, heirs = ["n1", "n2", "n3"], ["n4", "n5", "n6"]
    stage.found(6)
    stage.hidden.update(founders)
    stage.begin()
    if old_disk:
        stage.kill("n1")
    for old, new in zip(founders, heirs):
        operate(stage, "replace-voter", old, new)
    operate(stage, "drain", *founders)
    stage.kill(*founders)
    operate(stage, "remove", *founders)
    for node in founders[old_disk:]:
        stage.spoil(node, "wiped")
    stage.start(*founders)
    stage.wait(15, 16)
    for node in founders * old_disk:  # Erased founders alone cannot know of the cluster. With an old disk they bear its id.
        for window in range(stage.record["first"], int(time.time()), 5):
            stage.load.read(stage.url(node), "window", f"/v1/windows/{window}", window, timeout=0.5)
    stage.kill("n4", "n5")
    stage.start("n4", "n5")
    stage.wait(15, 16)
    stage.kill()
    stage.start(*heirs)
    stage.until(lambda: (stage.status("n4") or {}).get("nodes"), "the list of members")
    for node in set(founders) - {member["id"] for member in stage.status("n4")["nodes"]}:  # The others have joined as new nodes.
        del stage.nodes[node]
    stage.start()
    stage.settle()


@drill
def erased_founders(stage):
    retire_founders(stage, old_disk=False)


@drill
def old_founder(stage):
    retire_founders(stage, old_disk=True)


@drill
def woken_twin(stage):
    """A paused voter is replaced under its id, and wakes. It must stop."""
    stage.found()
    stage.begin()
    node, other = stage.pick(2)
    old, twin_settings = stage.processes.pop(node), {key: port + 50 for key, port in address_of(node).items() if key.endswith("port")}
    old.send_signal(SIGSTOP)
    stage.add(node, data_dir="new", voters=[{**v, **twin_settings} if v["id"] == node else v for v in voters(*stage.voters)], **twin_settings)
    stage.nodes[node]["url"] = f"http://127.0.0.1:{twin_settings['port']}"
    stage.url = lambda name: stage.nodes[name]["url"]
    stage.start(node)
    stage.settle()
    stage.send([node, other], SIGSTOP)
    old.send_signal(SIGCONT)
    stage.wait(5, 7)
    stage.send([node, other], SIGCONT)
    stage.expect("P71", stage.within(60, lambda: old.poll() is not None), "the replaced process goes on", node)
    stage.settle()


@drill
def wrong_settings(stage):
    """Nodes come with settings that do not fit. Those that are fixed must be refused, and the others must do no harm."""
    stage.found(cluster__retention="forever", cluster__results_retention="forever")
    stage.begin()
    fixed = [{"cluster__window": "2s"}, {"cluster__shards": 128}, {"cluster__spread": 4}, {"cluster__groups": 8},
             {"cluster__counter_tree": "chain"}, {"cluster__histogram_only": True}]
    for settings in stage.rng.sample(fixed, 3):
        stage.add("n4", hidden=True, **settings)
        stage.expect("P72", stage.is_refused("n4"), "a node with other fixed settings was not refused", settings)
        stage.kill("n4")
        stage.expect("P72", len(stage.status("n1")["nodes"]) == 3, "a refused node became a member", settings)
    stage.snapshot("n2", "of-n2")
    stage.add("n4")
    stage.give_disk("n4", stage.dir.parent / "of-n2")
    stage.expect("P72", stage.is_refused("n4"), "a node with another node's folder was not refused")
    stage.kill("n4")
    for settings in ({"storage__copies": 1, "voters": voters("n1")}, {"cluster__retention": "5s", "cluster__results_retention": "5s"}):
        stage.add("n4", **settings)
        stage.spoil("n4", "wiped") if stage.data("n4").exists() else None
        stage.is_refused("n4", 35)
        stage.kill("n4")
    stage.add("n4")
    stage.spoil("n4", "wiped") if stage.data("n4").exists() else None
    stage.start("n4")
    stage.settle()


@drill
def lone_voter(stage):
    """A voter comes back with its own disk, and a file that names no other voter."""
    stage.found()
    stage.begin()
    for listed in (None, voters("n1")):
        stage.kill("n1")
        stage.add("n1", voters=listed)
        stage.is_refused("n1", 15)
        stage.add("n1")
        stage.restart("n1")


@drill
def stranger(stage):
    """All crash, and the address of a node without storage goes to another cluster."""
    stage.add("n4", hidden=True, roles=WITHOUT_DATA)
    stage.found()
    stage.begin()
    stage.until(lambda: "n4" in {group["owner"] for group in (stage.status("n1") or {"groups": []})["groups"]}, "a group for n4")
    stage.kill()
    other = Stage(stage.dir.parent / "other", stage.rng, stage.record)
    other.add("n4", voters=None, storage__copies=1)
    other.found(0)
    stage.start("n1", "n2", "n3")
    since = time.time() + 10
    served = stage.within(60, lambda: (status := stage.status("n1")) and (status["latest_window"] or 0) > since
                          and all(group["serving"] and group["owner"] != "n4" for group in status["groups"]))
    stage.expect("P59", served, "the dead node keeps its groups while a stranger has its address")
    other.kill()
    stage.start()
    stage.settle()


def holders(stage):
    """Which of the running nodes have a file for each segment that holds more than a few entries."""
    found, sizes = defaultdict(set), defaultdict(int)
    for node in filter(stage.alive, stage.nodes):
        for file in stage.data(node).glob("storage/*/store/ledgers/*.entries"):
            with suppress(FileNotFoundError):
                sizes[file.name] = max(sizes[file.name], file.stat().st_size)
                found[file.name].add(node)
    return {name: nodes for name, nodes in found.items() if sizes[name] > 1000}


@drill
def copies(stage):
    """Copies are on three machines and in three zones, also after a node has stayed away, or moved to another's machine."""
    def crowded(key, names):
        return {name: sorted(nodes) for name, nodes in holders(stage).items()
                if name in names and len({stage.settings[node][key] for node in nodes}) < 3}

    def expect_apart(key, when):
        names = holders(stage)
        stage.expect("P74", names and stage.within(90, lambda: not crowded(key, names)), f"copies share a {key} {when}", crowded(key, names))

    stage.common["storage.replace_after"] = "8s"
    for node, zone in zip(("n1", "n2", "n3", "n4", "n5"), "abcab"):
        stage.add(node, zone=zone)
    stage.found()
    stage.begin()
    stage.restart()
    stage.wait(8, 9)
    stage.kill("n4")
    expect_apart("zone", "after n4 has stayed away")
    stage.start()
    stage.settle()
    stage.kill("n5")
    stage.add("n5", zone="a", machine="n1")
    if stage.is_refused("n5", 15):
        stage.add("n5", zone="b")
        stage.start()
    stage.settle()
    expect_apart("machine", "after n5 has moved")


@drill
def trimming(stage):
    """Under a steady load with a short retention, disk use levels off."""
    stage.found(cluster__retention="10s", cluster__results_retention="10s")
    load = subprocess.Popen([MAGPIE, "load", "--url", stage.url("n1"), "--rate", "60k", "--sources", "32", "--duration", "90s"],
                            stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    sizes = []
    while load.poll() is None:
        time.sleep(2)
        with suppress(FileNotFoundError):
            sizes.append(sum(file.stat().st_size for file in stage.data("n1").glob("storage/*/store/*/*.*")))
    stage.note(f"sizes {sizes}")
    report, third = json.loads(load.stdout.read().splitlines()[-1]), len(sizes) // 3
    stage.expect("P57", max(sizes[2 * third:]) < 1.25 * max(sizes[:2 * third]), "disk use goes on growing", sizes[::5])
    stage.expect("P88", (load.returncode == 0) == (report["saved"] > 0 == report["dropped"] + report["unknown"]), "wrong exit status", report)
