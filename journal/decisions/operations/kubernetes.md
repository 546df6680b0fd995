# Kubernetes

Status: in force. Names that are cached for 1 s. The old node left too soon, and the new one took logs while it was cold.

## The problem

A pod gets a new address at each start, and its name follows later. All pods start at once, and are restarted in turn without an operator's eye. The aim was no partial result in such a roll, and none later than 1 s.
No container could run on the machine at hand.

## The chart

- **One StatefulSet, with every role.** Sets by role would scale apart, but five like machines are what the guide recommends.
- **One certificate with a wildcard.** All pods of a set mount the same Secret, and one node's key opens everything anyway. `magpie secrets` refused wildcards, so growing would have needed a new certificate and a restart.
- **The pod is the machine.** Required anti-affinity makes that true, and the name stays when the pod moves. The chart sets it, since the default needs the host's own name to resolve.
- **`/-/safe-to-stop` is a preStop hook.** As a readiness probe it would take all pods out of the service when one is down. The hook also covers evictions. It cannot refuse for good, so it ends after 90 s.
- **CI only lints it.** The API server's check takes 5 s but needs four more programs, and the rehearsal takes minutes and judges by time.

## The rehearsal

`rehearse.py` gives each start a network namespace and a new address. Nothing answers at the old one. On loopback a reset would have, which is kinder than a real cluster.
The name server is a hosts file that lags. It lags for a pod's own name too, which the kubelet would put right at once.

Unless a row says otherwise, three nodes with TLS shared two cores with 16 Python clients, which sent 3,800 events a second. Windows were 1 s long, so that every pause shows. The machine's other cores were busy.

## Names

I expected ZooKeeper to cling to old or unresolved addresses. It did not: the first run got through a cold start, both rolls and a kill of all, with no change to the nodes. But the JVM kept addresses and failed lookups for 10 s.

| Cache | All ready after the last name came: cold start | After a kill of all | In a roll, storage is reached after the node joined |
|---|---|---|---|
| 10 s | 11 s | 16 s | 0.7 to 4.0 s |
| 1 s | 8 to 11 s | 7 s | 0.0 to 0.2 s, with names that lag by 2 s in place of 5 |

The cold start gained nothing that one run can show. The cost is at most one lookup a second for each name that is being dialled. A failing name is now logged once, and not at each lookup.

## Where a rolling restart lost its time

I guessed the handover. The nodes' logs, and each thread's `schedstat` four times a second, showed two causes.

**The return.** Five logs moved to the new JVM 1 to 4 s after it had joined. Fencing took 0.4 to 1.3 s, and what follows it up to 0.9 s, although the replay had been done beforehand.
Both cores were full, some 15 threads were waiting for them, and the compilers had a third of the CPU. With windows under 5 s a node skipped its warm-up, on the belief that real folds do that job. They do, but results wait for them.
With the warm-up, what follows the fence took at most 0.2 s. Nodes of local clusters still skip it, so that tests do not pay for it at each restart.

**The stop.** A node ended as soon as its logs were claimed, while their heirs were still fencing. Once, the leader of the voters went before two heirs had finished. They failed with `CONNECTIONLOSS`, and began again after the election.
I had first set this aside, since the traces of the first run did not show it. `Heirs` now keeps the node until they serve, for about 1.5 s at most.

| Build | The latest result in each roll of three nodes |
|---|---|
| As it was | 2.2 and 1.8 s |
| A cache of 1 s | 2.7 s at the stop just described, and 1.2 s at a return |
| And the warm-up | 0.98 s |
| And the wait for the heirs | 0.71 and 0.82 s |

From the second row on, each stop began 250 ms before a window's end. The two middle rows had names that lag by 2 s, and 8 s between pods; the others 5 s and 10 s. The median was 0.12 to 0.15 s, and no result was partial.
The race at the stop is rare, so these few runs cannot show what the wait gains by itself.

What remains is the fence: 0.25 to 0.7 s on these two cores. Not tried: moving one log at a time, and passing the lead of the voters on before a stop.

## The last runs, and a miss

| Nodes | Window | The latest result in a roll | Saved, and counted | Redated, in a run with a kill of all |
|---|---|---|---|---|
| 3 | 1 s | 0.82 s | 643,280 | 260 |
| 3 | 10 s | 0.89 s | 518,640 | 0, with 3 windows cut short |
| 5 | 1 s | **4.2 s** | 972,080 | 67,235, with 65 windows cut short |

No event was lost, and the rolls redated none and cut no window short. I did not trace why the kills did.

Five nodes missed the aim. The two latest spells were returns, whose fences took 1.3 to 2.3 s. The warm-up took 20 s in place of 8, and all were ready only 89 s after the kill.
So I take it for a lack of CPU, at a tenth of what the chart requests. No more cores were at hand to show that. `rehearse.py --nodes 5 --window 1` on a larger machine would.

A pod is ready before it is warm and has its logs back. With 10 s between pods, the next one's hook once had to wait for that move. The chart's default is 30 s.
