# A lock that the kernel ends owns a spool's files

Status: in force. It replaces the five-second lease of [the first design](the-spool.md). [The design note](../../../docs/design/spool.md) has the names and the rules.

## The problem

Outside tests of 0.6.0 showed eleven ways in which a spool lost, doubled, misdated or stranded events. The worst came from the lease. A rename has one winner, so a wrong guess doubled nothing. But the loser went on calling the file's number settled, and that lost the batch.

## The options

Only the chosen ones were built, so the others have no numbers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Ownership | A lock for each process | A longer lease only moves the stall that breaks it. One lock for the whole spool lets one stopped worker block all. |
| Python's lock | `flock`, which a child closes | `lockf` is not inherited, but two interpreters of one process would end each other's locks. So its failure loses events, where that of `flock` delays them. |
| Java's lock | `FileLock`, with the process's name in the file's | A socket's path holds 108 bytes, and Java has no way round that. |
| Node's lock | A listening socket | A FIFO is simpler to ask, but Node cannot make one. An abstract socket is not seen from another container. |
| Node's disk | A child process | A worker thread escapes the pool, but Node joins it at the exit, so a hung disk still holds the process. |
| The layout | Folders beside each other, which exist only while they have files | Inside the old folder, Java 0.6.0 would take a live worker's files. And a folder for each source belongs to the user who came first. |
| A silent worker of 0.6.0 | Take each `.sent` file just before sending it | To take it at once brings the old loss back. To send it in place can double it, if that worker renames it back meanwhile. |
| A failing step | Try it until it succeeds | Each step had its own way to give up, and most lost events. The paths for a slow disk were needed anyway. |
| A number that a file still has | Keep it unsettled, and after 512 batches begin a new session | To let the group remember withdrawn numbers changes the format, and does not cover a number that was never sent. |

## Costs

[`cost.py`](spool-ownership/cost.py) ran both releases in turn, three times, on four cores of a machine with a load of about 130. It ran before the fixes of the last section.

| | 0.6.0 | Now |
|---|---|---|
| Java `record`, connected, ns | 186, 184, 207 | 153, 156, 155 |
| Java `record`, cluster away | 164, 167, 206 | 165, 178, 169 |
| Python, connected | 2,813, 2,917, 2,993 | 2,966, 3,291, 3,235 |
| Python, away | 3,281, 3,631, 3,677 | 3,327, 4,766, 4,472 |
| Node, connected | 338, 446, 479 | 511, 358, 455 |
| Node, away | 518, 499, 417 | 636, 462, 469 |
| Backlog, events a second: Java, Python, Node (medians) | 19,675, 17,679, 18,080 | 19,643, 17,684, 18,153 |
| Backlog, small files a second | 41, 42, 36 | 40, 41, 38 |

Python is about 10% slower when connected, and 20% in an outage. The second is probably the collector's work on the events that keep both clocks. Neither was traced. Node's child takes 43 MB, as a tester saw it.

I had expected the locks to delete code. The lease's code stays for the workers of 0.6.0, and the checks, the waits and Node's child are new, so each client grew by several hundred lines.

## Wrong guesses

- Java ended its own lock by listing it. Only the outside case with two real processes showed that.
- A tester who had not written the change found six regressions in fifteen minutes, four of them in Node's child. [They have an entry](../../bugs/0.7/clients/regressions-of-the-locks.md).
- The table of interleavings found that the parts of a withdrawn batch waited for a hung disk, although the batch had no file. It was seen to fail with one planted bug in each language: no hold on numbers, no new session, and the listed lock.

## Limits and leads

- A restored copy of a `.new` file counts again. It has no name that a cluster could know. With one, the cluster would have to remember it for ever, or refuse old files that were never sent.
- Files of 0.6.0, and those from before any greeting, have no cluster's id. Clients of 0.6.0 do not see the new folders.
- Only Linux was tested. On macOS a full listen queue refuses connections, so a Node worker that is stopped with its child could pass for dead after about two minutes. No event would count twice.
- uWSGI forks without Python's hooks. If its master has files at that moment and is later killed, they wait until the last worker ends.
- The limit on bytes counts the files of the source's other clusters, and not those of 0.6.0.
- An open lock keeps a disk from being remounted read-only. The audit's drill on bad disks therefore reaches that state less often. The table fails the disk at every step instead.
- A forked child under gevent was seen to print tracebacks for inherited threads, with right counts. If Python's first `record` finds no free descriptor, its thread starts only at the next. Neither was followed up.
