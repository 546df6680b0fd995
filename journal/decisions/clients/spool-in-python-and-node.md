# The spool in Python and Node

Status: in force, but for the lease, the final dates and the limits; see [the later entry](spool-ownership.md). Both follow the Java client's design: one file for each batch, whose name is its state. This entry has what is their own.

## The problem

A Python or Node server is usually many processes, which are forked, recycled and killed. They must share one folder with no library beyond the standard one, and Node has no file locks at all.
Neither client has a decoder for the wire's forms. And Python's sending thread blocks while it looks up a name or connects, which is just when events must go to disk.

## The choices

Only the chosen options were built, so the others have no numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| What a file holds | Columns as JSON, inside gzip. That gives a checksum, runs in C, and `zcat` reads it. | The wire's form 6 would be smaller, but needs a decoder in each language. |
| Who decides what is written | The sender's own loop, with the disk's work as ordered jobs elsewhere. Python dials on a short-lived thread meanwhile. So both clients have one design. | Cutting batches on the disk's thread needs a lock around most of the sender. |
| How a refused batch becomes several | The parts are written as `ID.TOKEN.part`. Renaming the original to `TOKEN.split` decides for all, and whoever adopts the folder finishes the job. | Removing the original and then renaming the parts loses them in a kill between the two. A backlog with one barred region passes that point in every batch. |
| A rename that takes over a second | The job and the timeout each try to claim the batch. If the timeout wins, the same job renames the file back. | A second job for that could follow an adoption there and back, and then unname a batch that another process had sent. |
| Where the backlog connects | To the live link's node, or else by its own choice. A process that records nothing needs no live session. | Only beside a live link. |
| Dates without a node | The last greeting's clock, or the system's if that has gone further by more than its known error, as after a suspend. | The monotonic clock alone dates events too early after a suspend. |

## Trials

[`trial.py`](spool-in-python-and-node/trial.py) has workers share a folder and send to three local nodes. Their link is in turn cut, silent, or loses only receipts.
Each worker is killed before a random step on the disk or at a random time, or gets SIGTERM. A third of them also record a barred region. The replay must have each event once, with its
own time, label and amount, unless it was recorded in the last three seconds before a kill. Each row is one run, on a shared machine with a load of 50 to 250 on 32 cores.

| Workers × events/s | Also | Lives, Python / Node | Events saved | Twice, missing or wrong | Counted `unknown` |
|---|---|---|---|---|---|
| 4 × 500 | | 37 / 38 | 123,420 / 126,147 | 0 | 0 / 0 |
| 4 × 5,000 | | 84 / 86 | 2,004,890 / 2,084,770 | 0 | 0 / 0 |
| 6 × 500 | pauses of 8 s | 93 / 85 | 219,580 / 210,148 | 0 | 10,928 / 52 |
| 30 × 200 | a node is killed | 280 / 311 | 430,092 / 415,109 | 0 | 1,209 / 0 |
| 4 × 500 | the final code | 41 / 40 | 119,880 / 125,151 | 0 | 0 / 0 |

So `unknown` overstates: all those events were saved. A paused worker counts what another has adopted from it. And a kill between a receipt and the file's removal leaves a batch that gets 409, if its session had called it settled.
Only workers that closed reported their counts. No trial cut the power.

## Costs

One run each, of 40 s without a cluster, with 50,000 merchants of uneven size. The times and memory are the whole process's, with the program that makes the events.

| Events/s | Bytes an event, Python / Node | Processor seconds | Peak memory, MB | Longest `record` in Python | Longest turn of Node's loop |
|---|---|---|---|---|---|
| 500 | 21.0 / 21.5 | 1.0 / 1.3 | 35 / 75 | 3 ms | 28 ms |
| 5,000, with two labels and an amount | 24.6 / 24.1 | 3.8 / 2.6 | 79 / 120 | 15 ms | 20 ms |
| 50,000 | 17.9 / 17.9 | 21.6 / 7.9 | 86 / 195 | 25 ms | 51 ms |

Nothing was dropped. Before the pause around each window's end was added, a backlog drained at about 16,000 events or 10 files a second for each process. No window was cut short while two drained beside live events.
A folder of 43,000 files, which is a slow sender's day, was adopted with no turn of Node's loop over 29 ms. A real file system without free blocks or inodes was drained.

## What went wrong

- **A worker of uWSGI crashed at its exit.** It had served no request, so its spool was first made in the exit handler, which hashed the source's name. uWSGI runs those handlers after OpenSSL has cleaned up. The hash is now taken when the client is made.
- **Two recycled workers lost their last 80 events.** By the log, a graceful stop of uWSGI reached them while they were already waiting their two seconds for receipts. A process that is ending now writes at the first trouble. Three further runs lost nothing.
- **On a disk whose syncs took up to 3 s, the first file missed a close of ten seconds.** Three syncs came before it had its name, two of them for its new folder's parents. Those now follow it.

## Limits

- Under gevent the disk's thread is a greenlet, so a sync holds up the application. That was not tried.
- The three seconds hold only while a sync takes under one.
- A file that something else deletes counts as `spooled` until the client comes to send it.
- Node cannot end while one of its calls to the disk hangs.
- A backlog keeps no process alive, so processes that all live for under a few seconds never drain one.
