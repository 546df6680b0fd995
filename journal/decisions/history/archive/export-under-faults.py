"""export-under-faults.py MAGPIE DIR PORT: a secured cluster loses nodes and expires events while it is exported. It needs duckdb and pyarrow."""

import glob
import json
import os
import signal
import subprocess
import sys
import threading
import time

import duckdb  # type: ignore[import]
import pyarrow.parquet  # type: ignore[import]

magpie, folder, port = sys.argv[1:]
cluster, archive = folder + "/cluster", folder + "/archive"
urls = ",".join(f"https://127.0.0.1:{int(port) + i}" for i in range(3))
os.environ.update(MAGPIE_CA=cluster + "/secrets/ca.pem", MAGPIE_TOKEN_FILE=cluster + "/secrets/admin.token")
started = []


def run(words, **options):
    return subprocess.run([magpie, *words.split()], text=True, capture_output=True, check=False, **options)


def start(words):
    started.append(subprocess.Popen([magpie, *words.split()]))
    return started[-1]


def kill(node):
    with open(cluster + "/cluster.json") as listed:
        os.kill(json.load(listed)["nodes"][node]["pid"], signal.SIGKILL)


def replay(first, last):
    """Reads each ten windows as soon as they are published, since they expire."""
    for at in range(first, last, 10):
        time.sleep(max(0, at + 12 - time.time()))
        while (got := run(f"replay --url {urls} --from {at} --to {at + 9} --labels endpoint,status,version")).returncode:
            assert "expired" not in got.stderr, got.stderr
        with open(f"{folder}/replay-{at}.csv", "w") as out:
            out.write(got.stdout)


def compare():
    gaps = []
    for name in glob.glob(archive + "/manifests/*/*/*.json"):
        with open(name) as manifest:
            contents = json.load(manifest)["contents"]
        gaps += [(contents["group"], gap["from"], gap["to"]) for gap in contents["missing"]]
    in_gap = " or ".join(f'(shard::int // 4 = {group} and "window"::bigint between {a} and {b})' for group, a, b in gaps)
    columns = 'time_ms, source, merchant, region, latency_us, "window", failed, amount, unit, '
    replayed = f"read_csv('{folder}/replay-*.csv', all_varchar = true)"
    kept = f'select {columns} "label.endpoint", "label.status", "label.version" from {replayed} where not ({in_gap})'
    files = f"select {columns} label_endpoint, label_status, label_version from read_parquet('{archive}/events/*/*/*.parquet', union_by_name = true)"
    archived = f"select columns(*)::varchar from ({files})"
    counts = [duckdb.sql(f"select count(*) from ({one})").fetchall()[0][0]
              for one in (f"from {replayed}", kept, archived, f"({kept}) except all ({archived})", f"({archived}) except all ({kept})")]
    print("gaps", sorted(gaps), "\nreplayed, outside the gaps, archived, only replayed, only archived:", counts)
    for name in glob.glob(archive + "/events/*/*/*.parquet"):
        assert pyarrow.parquet.read_table(name, partitioning=None).to_pydict() == duckdb.sql(
            f"from read_parquet('{name}', hive_partitioning = false)").to_arrow_table().to_pydict(), name
    print("Arrow reads the same as DuckDB")


try:
    print(run(f"cluster start --dir {cluster} --base-port {port} --secure --window 1s --shards 16 --spread 4 --groups 4 --retention 60s").stdout)
    token = run(f"token add --file {cluster}/secrets/tokens.toml export read replay").stdout.strip()
    begin = int(time.time()) + 3
    reader = threading.Thread(target=replay, args=(begin, begin + 190))
    reader.start()
    time.sleep(8)
    with open(folder + "/export.token", "w") as secret:
        secret.write(token)
    export = f"export --url {urls} --token-file {folder}/export.token --to {archive} --from {begin} --every 5s"
    start(f"load --url {urls} --rate 10k --sources 50 --labels 200 --amount-share 0.5 --duration 170s")
    exporter = start(export + " --follow")
    for victim in (0, 1):
        time.sleep(15)
        kill(victim)
        time.sleep(8)
        run(f"cluster start --dir {cluster}")
    exporter.kill()
    time.sleep(max(0, begin + 170 - time.time()))
    print("the export after the gap exits with", start(export + f" --to-window {begin + 189}").wait())
    reader.join()
    print(run(f"verify --url {urls} --archive {archive}").stdout)
finally:
    for process in started:
        process.kill()
    run(f"cluster stop --dir {cluster}")
compare()
