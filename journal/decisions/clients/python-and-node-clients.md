# Clients for Python and Node

Status: in force. Binary batches on one connection, dated by the cluster's time, with a session for each process. Later: They send [form 6](../ingest/form-6.md) in place of rows.

## The problem

Only Java could send at scale. A model that tried Magpie as a new user wrote its own Python sender from the API's page. It lost 33 of 600 events, because six without a merchant got their whole batches refused.

## JSON or the binary protocol

I expected JSON to be cheaper in Python, whose `json` is written in C. It is not. For batches of 250 events:

| | CPU for each event | Bytes for each event |
|---|---|---|
| `json.dumps` of dicts | 0.73 µs | 91 |
| Binary rows, in pure Python | 0.56 µs | 17 |

Only the encoders were compared; no JSON client was built. The protocol decided more than the cost. Its greeting gives the cluster's id, time, window and nodes before any event leaves.
And a node that holds a batch says so five times a second, so 400 ms of silence means a failure. Over HTTP a client cannot tell a paused node from a busy one for 5 s.

The clients send rows, not columns. Columns need bit packing and a table of merchants, which would make them larger. They were not tried.

## What was left out of the Java client's design

- **One connection at a time.** Java keeps old connections open while it tries new ones. These hang up, and double their timeout after each silence, which also gets through a slow network.
- **16 batches in flight, not 1,024,** and one while there is trouble. Events gather in the buffer meanwhile, so batches grow without a rule for that.
- **4,000 events in a batch.** No names can then exceed 2 MiB or 4,096 regions, so nothing measures a batch.
- **The buffer is bounded in events.** It holds tuples, which the sender encodes. Encoding in `record` would take less memory, but needs a lock. In Python a signal handler that calls `close`
  would deadlock on that, and a `KeyboardInterrupt` could leave half an event. An append to a list has neither fault.

## Clocks

An event holds the monotonic time of its recording. The offset to the cluster's time is fixed at each greeting: the node read its clock between our opening and its answer, which bounds the offset.
The system's offset is clamped into those bounds. So a right clock is used as it is, and a wrong one errs by at most a round trip.
Taking the greeting's time alone would have delayed every watermark, and so every result, by the way from the node.

A greeting is renewed after ten minutes (30 ms at a drift of 50 ppm), and at once when the system's clock has stepped against the monotonic one, as after a suspend.
Events that wait in the buffer through a suspend [keep their dates](../../bugs/0.4/clients/suspend-dates-events-later.md).

## Forks and exits in Python

- Senders are kept by process id, since a server written in C may fork without running Python's hooks. A child gets a new session and an empty buffer, and leaves the inherited events to the parent.
- The thread starts with the first event, so a master that only forks has none.
- asyncio in that thread would have made the two clients alike. I did not try it: a child shares the parent's epoll set, and name lookups go to an executor that refuses work once the interpreter exits.
- Children of `multiprocessing` skip `atexit`, so they register a finalizer of that module.
- Under gevent the thread is a greenlet, which survives a fork. It ends when it sees another process id. If the master had recorded, the worker then prints a harmless `KeyError` from `threading`.

600 requests went to gunicorn with three workers on Python 3.13, which was then stopped by SIGTERM. The replay had each once with sync workers that restart after 100 requests, with threads and `--preload`,
and with gevent, patched before or after the fork. uWSGI was not tried, since the build at hand could not import Python's own `array`.

## Figures

Each package was built, installed into an empty folder, and sent over TLS to one node on the same two cores. The machine's other cores were busy.
[The guide](../../../docs/benchmarks/clients.md) has the paced runs. Unpaced, with 2,000,000 events:

| | Took | Saved | Dropped, and said so | Largest resident size |
|---|---|---|---|---|
| Python 3.11 | 4.6 s | 1,986,947 | 13,053 | 73 MB (20 MB idle) |
| Node 20 | 1.0 s | 802,000 | 1,198,000 | 162 MB (46 MB idle) |

A Python server handles some thousands of requests a second in a process, so 2.4 µs for each is about 1% of a core. I stopped there.

Both then sent 1,000 events a second to one node with windows of 1 s. None was lost in any of these runs:

| Fault | Redated |
|---|---|
| The node stops, and is started again 5 s later | 0 of 45,000 |
| A proxy makes the round trip 700 ms, which is over the first timeouts | 3,000 of 20,000 |
| The token's file is wrong for the first 6 s | 5,000 (Node) and 6,000 (Python) of 10,000 |

## The conformance suite

A driver for each language takes commands on its standard input, so one Java test holds all three clients to the same rules. A real cluster gives a partial receipt, a 413 or an older generation only by chance,
so a stub gives those. It decodes with the nodes' own parser.

It passed at its first run, so I planted bugs. The stub's tests caught all seven of these: no check of the cluster, or of the generation; new numbers after a refused retry, in each client;
the system's clock taken as it is; and no close at exit, in Node and in `multiprocessing`. The real cluster's replay caught a client that gives its unanswered batches new numbers when it reconnects.
