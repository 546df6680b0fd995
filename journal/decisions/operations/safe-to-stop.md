# When a node is safe to stop

Status: in force. When a fresh status shows that every holder of data has caught up.

## The problem

A rolling restart of 0.3.0 that waited only for `/-/ready` stopped receipts for 10 s. A node is ready when it can take requests, which is before its copies count again.

## The choice

`/-/safe-to-stop` judges a fresh status, so it needs no new message. Callers share one survey in 200 ms. It needs no token, since probes have none, and so its reasons name no node.

- "Nothing in `waiting_for`" would be simpler, but that list also says when nodes differ in a setting. A restart that changes one would never get past its first node.
- A node that is down blocks only if it votes or stores. Otherwise one dead ingest node would stop all maintenance.
- Five machines could spare a voter while another is down, but not a second copy of a log. The rule makes no such distinctions.
- It is no lock. Two callers can both get 200.

## Measured

Three nodes from the release archive, with their settings in the environment, shared two cores with 16 Python and Node clients that sent 3,800 events a second. Windows were 1 s long. One run each, on a busy machine:

| The next node stops after | Further wait | Partial results | Lost or redated events | The two latest results |
|---|---|---|---|---|
| `/-/ready` | | 0 | 0 | 1.3 and 1.8 s |
| `/-/ready`, and then `/-/safe-to-stop` | 1 to 2 s | 0 | 0 | 1.1 and 1.8 s |

Before the restarts, results came 60 to 110 ms after their windows. So the pause of 10 s did not come back, now that `/-/ready` waits for the storage, and these runs show no gain in the worst result.
They do show that the cluster was not whole for a second or two after `/-/ready`. The aim of 1 s was missed in both. A starting JVM took the same two cores, and I did not separate that from the handover.
[A later trace](kubernetes.md#where-a-rolling-restart-lost-its-time) did.
