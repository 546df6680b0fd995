# Under uWSGI's defaults, the Python client sent only while a request ran

Status: fixed in 0.6. The client's first event switches the server's thread support on, or else starts a process that sends for it.

An outside review of 0.5.0 found it with uWSGI 2.0.21, four workers and one request a second. Fifteen seconds after the last of 30 requests, 24 counted, 11 of them redated, and 14 windows were cut short.

## Cause

Without `--enable-threads`, an idle worker keeps the interpreter's lock, so the sending thread stands still.

## Fix

Through `ctypes`, the client calls the function that `--enable-threads` calls at the start, and sets that option. The worker then idles without the lock, and sends batches and watermarks like any other process.
The symbols are private, but the releases that need this will never change: 2.0.20 is the first for Python 3.10, and 2.0.27 always has threads. By their sources, that function is the same from 2.0.21 to 2.0.26.

Three details came from reading those sources:

- A second call registers a second handler for forks, which would lock the same mutex. Each interpreter of a process has its own copy of the client, so the client looks at which function the plugin now uses for the lock.
- With `--py-call-uwsgi-fork-hooks` the call returns without the lock, which would crash the caller. So that option is off during the call.
- It is on afterwards. An application may record while it loads, and the master must then take the lock before each fork. 2.0.20 lacks that option, so there only workers are switched.

## The first fix, and other options

The first fix sent from the server's `after_req_hook`, and waited there for a second at most. It cost a batch for each request, and sent no watermarks. After a longer outage, or a `record` in a signal handler,
an idle worker still held its events until the next request. The switch was rejected then as too risky, without a look at the sources.

| Option | Why not |
|---|---|
| Warn, and name the option | The answer stays wrong by default. |
| Wait in the hook until the outage ends | The hook must return when a connection comes. If another worker takes it, this one is idle again. `--harakiri` also kills a worker that waits there. |
| uWSGI's timers | They need a master, which is not the default. They take a signal number that the application may use, and tick in whole seconds, which is beyond the grace. |
| A POSIX timer | Python runs its handlers only when the interpreter runs, and an idle worker waits in C. |
| A helper process for each worker | `stats` and `flush` would need a protocol, and each worker twice the processes. |

The hook and the switch were built, and later the helper process.

## Where the symbols cannot be reached

There a worker starts a `Courier`: a fresh interpreter with an ordinary sender. Each call is one exchange over a pair of sockets. It sends watermarks too, and outlives a killed worker by ten seconds.

We looked again for a way through uWSGI's public API. Timers and signals need a master. And with one, a signal that a worker registers for itself goes to any worker: in a trial on 2.0.21 with four workers, worker 2 got none of its seven ticks, and the others logged an error for each.
Only a client that is imported before the fork could register for all.
A fork in place of a fresh interpreter would keep the worker's memory and sockets, and fails in a worker's second interpreter.
The switch stays the first choice, since a process costs more: in one run on a busy machine, 23 MB, 0.3 s for the first `record`, and a median of 82 µs for the others, against 2 µs.

## What remains

If the interpreter's program is missing too, or the process ends, `record` waits until its event is written, for 250 ms at most, and not at all while the cluster is in trouble.
Such a worker holds the events of an outage until its next event or a graceful stop. That is in the terms of the guarantees.

## Tests

`UwsgiIT` runs Debian's 2.0.21, and no other release was run. After an outage of 3 s and no further request, the events arrive from workers with and without a master, and from threads, signal handlers, mules, spoolers and the master itself.
