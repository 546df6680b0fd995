# Measuring again after the rules for overload

Status: a measurement. No CPU, and up to 50 ms of freshness. No takeover at 86 to 89% busy.

The VM figures are older than [those rules](../decisions/ingest/overload.md) and [the new layout](../decisions/code/layout.md), and no recorded run showed that busy
processors cause no takeover. [The table](version-0-2-on-real-machines.md#measured-again) has the results. This page has how they were made.

## How to be 80% busy

The first plan was one core a node, and a rate to match. A trial at `03c1ee9` ran two clusters side by side on a crowded host, and pinned them after 40 s of load.
Nodes that had [needed little over half a core](../decisions/ingest/overload.md) elsewhere were 95 to 100% busy for the remaining 50 s. So no fixed rate would do on every machine.

| The trial | Slowest result | Receipts, p99 | Logs that moved |
|---|--:|--:|---|
| 3 M/s on five cores, then four, then three | 5.7 s | 35 s | at least two takeovers and one planned move |
| 4.5 M/s from 9,000 sources, on five | 4.0 s | 39 s | at least one takeover and two planned moves |

Only the last three moves of each were kept. Those takeovers all said "it cannot keep up". The first run passed its checks. The second
did not, and its reason was not kept, so it shows nothing about the answers. We ran that load again at `6bcc534` (seed 708111499),
on three crowded cores and with a generator that fell 23 s behind. It failed because clients dropped 26 M events that had no receipt. All nine results were complete and right.

The nodes now share a set of cores, which loses one after 5 s under 80% and gains one after 5 s over 97%. That works on any machine,
but it swings, and all nodes see the same load. Five machines that are unequally busy were not tried.

## The runs

In this order, on one machine with 32 virtual cores. Each step is the number of cores, and the percentage of their time that was in use.

| Commit | Seeds: healthy, busy | The 14 steps | Takeovers |
|---|---|---|--:|
| `644caa0` | 1184633405, 112785027 | 5:79 4:88 4:88 4:87 4:85 4:90 4:88 4:83 4:79 3:99 4:99 5:99 6:99 7:99 | 1 |
| `b99bb60` | 1565080710, 901533722 | 4:94 4:94 4:88 4:82 4:99 5:100 6:99 7:69 6:67 5:79 4:99 5:86 5:74 4:96 | 0 |
| `644caa0` | 1922706318, 1777308943 | 4:97 4:91 4:94 4:87 4:80 4:78 3:99 4:90 4:80 4:85 4:86 4:82 4:83 4:77 | 0 |
| `b99bb60` | 1999714942, 1473883804 | 4:95 4:93 4:92 4:81 4:79 3:99 4:87 4:77 3:99 4:79 3:99 4:99 5:88 5:76 | 0 |
| `644caa0` | 1934544758, 723654913 | 5:87 5:83 5:99 6:96 6:62 5:71 4:91 4:86 4:85 4:83 4:79 3:96 3:99 4:79 | 1 |
| `b99bb60` | 559712204, 1009574558 | 5:91 5:93 5:97 5:87 5:83 5:81 5:77 4:92 4:99 5:99 6:85 6:65 5:71 4:89 | 0 |

Both takeovers say "its owner fails"; the old code logs no more than that. No log moved in a healthy half, and every event got a receipt.
The first run failed for its partial result, and redated 1.3% of its busy half. The second redated 0.002%, and the others none.

In the last run the virtual cores waited 17 s for the host's, against 0.4 to 2.3 s in the others. That may be why its servers and its
clients were both dearer. The later results are not just that: the worst window of every new run was later than that of every old one.

## The script

Run it with bash in a checkout of either commit. It needs 32 cores and `jq`, and takes three minutes.

```bash
export MAGPIE_JAVA_OPTS=-Xmx16g MAGPIE_NODE_JAVA_OPTS=-XX:ActiveProcessorCount=4
d=$(mktemp -d)
taskset -c 0-19 ./magpie cluster start --nodes 5 --dir $d --retention 150s &>/dev/null
pids=$(jq '.nodes[].pid' $d/cluster.json)
bench() { taskset -c 20-31 ./magpie bench --url http://127.0.0.1:7401 "$@" >$d/out 2>$d/err; }
report() {
  jq -c '{ok,seed,windows,freshness_ms,ack_ms,cores,stored_bytes_per_event,redated_share,lost_events,generator_lag_ms}' $d/out
  grep -oP 'after \K[\d,]+' $d/err | xargs
  grep -ohP 'Taking over .*because \K.*' $d/n*/node.log | sort | uniq -c
}
ticks() { grep '^cpu[0-9]' /proc/stat | head -$k | awk '{u+=$2+$3+$4+$7+$8; i+=$5+$6} END {print u, u+i}'; }

bench --warmup 30s --duration 40s
report
for p in $pids; do grep VmHWM /proc/$p/status; done | xargs

k=$(jq '.cores.servers | ceil' $d/out)
rm $d/err
bench --warmup 10s --duration 70s &
until w=$(grep -soP 'measuring \K\d+' $d/err); do sleep 0.2; done
sleep $((w * 10 - $(date +%s)))
for step in {1..14}; do
  for p in $pids; do taskset -apc 0-$((k - 1)) $p &>/dev/null; done
  read u0 t0 < <(ticks); sleep 5; read u1 t1 < <(ticks)
  busy=$((100 * (u1 - u0) / (t1 - t0)))
  printf '%s ' $k:$busy
  k=$((k - (busy < 80) + (busy > 97)))
done
echo; wait
report
./magpie cluster stop --dir $d >/dev/null; rm -r $d
```
