# A spool is one file for each batch, and the file's name is its state

Status: in force, but for the lease and most of its limits, which [locks replaced](spool-ownership.md). All three clients copy unanswered events to a folder, and a group remembers their sessions for 25 hours. [Python and Node](spool-in-python-and-node.md) have their own entry.

## The problem

A user of 0.5.0 cut the senders off for 36 minutes. A server that was stopped properly lost 33,491 events, and another dropped 874,000 once its buffer was full.
Keeping the batches would not have been enough. A retry got 409 after 15 silent minutes, and an old batch made its session live again, so that windows waited for it and were marked.

## The design

1. When an event has had no receipt for two seconds, each unanswered batch gets a file with a checksum. It also stays in memory.
2. A file is `.new` while no try can have saved its events. Before the first try it is renamed to `.sent`, with the batch's name, and the folder is synced. It keeps that name until it is answered or withdrawn.
3. Each process has its own folder, and touches it each second. Another takes the files of one that stays untouched for five seconds. A rename has one winner, so a wrong guess counts nothing twice.
4. Memory lets go of batches that have files when the buffer is half full, when there are over 256, or when a receipt shows that their windows have closed. The live session leaves a gap there, as for dropped events.
5. Files that are not in memory are the backlog. It goes over its own connection, one batch at a time, and never-sent events take a session of its own.
6. Each try of the backlog has a reserved watermark. The group saves it, and learns nothing from it about its sender's progress.
7. A session named `stamped:raw:spool:` keeps its unsettled batches for 25 hours, unless it has left. A client with a spool therefore leaves only in an empty batch, after all receipts.

The server's part is about 40 lines, and changes nothing that is stored or sent. A session always had room for four batches, and usually one or two are unsettled.
When the room for sessions runs out, silent ones already gave way to new ones, and those with a spool now go last. So 100,000 silent sources stay within the budget (`SpooledSessionsTest`).

## The options

Only the chosen ones were built, so the others have no numbers.

| Question | Not chosen | Why |
|---|---|---|
| The files | A log in segments, with records for names and receipts | To drain it needs appends, which a full disk refuses. It also needs locks, and Node has none. |
| Memory | Move each spooled event to the backlog at once | It is simpler. But after a failover of three seconds, no window would wait for those events, so a spool would make results worse. |
| Names | Number each batch when it is written | Nothing would be renamed. But then no event could wait longer than the group remembers, and the backlog would use up the live session's 1,024 numbers. |
| Telling backlog | By the session's name alone | The batch that was on its way at the cut has the old live session's name. |
| Remembering | A day for every stamped session | Killed clients without a spool would hold their room for nothing. |
| A gap | Open for a minute, as for drops | An open gap holds each window until its grace. From format 11 on a group remembers a settled gap, so it is settled after one receipt. |

## Measurements

[`SpoolTrials`](the-spool/SpoolTrials.java) made them, on 24 cores that had priority on a busy machine. The disk was shared with other tests.

**The cost of `record` in Java,** at 500,000 events a second for six seconds, four rounds in turn. The processor time is the whole process's, with the making of the events.

| | `record`, ns | Processor, ns an event | Lost |
|---|---|---|---|
| No spool | 250, 246, 245, 234 | 1,003 (cold), 443, 463, 517 | 0 |
| A spool, connected | 218, 241, 246, 259 | 450, 433, 437, 460 | 0 |
| A spool, cut off | 232, 247, 248, 250 | 613, 493, 503, 607 | 0, 0, 0, and 226,501 of 3 M dropped |

In that last round the buffer filled, probably because the disk stalled. At this rate its free half lasts under two seconds. A file takes 5 to 6 bytes an event, and 11.5 with two labels and an amount.

**6,000 senders return.** They send 1.5 M live events a second to three nodes, and all find two minutes of hour-old backlog at once, 180 M events. The clients share the nodes' cores. Each row is one run.

| | Results before, ms after the end | While it drains | Backlog a second | Marked or lost |
|---|---|---|---|---|
| A pause after each answer, of twice its time | 260 to 594 | 1,071, 638, 873, 456, 394 | up to 5.1 M | none |
| Also nothing within a second of a window's end (chosen) | 228 to 503 | 342, 403, 188, 240, 247, 195 | up to 4.8 M | none |

I had guessed that the pause and the nodes' asked interval would be enough. They keep the cluster from refusing, but leave no idle processor for the close.
The machine's other load differed between the two runs. In the second, the results' redated events added up to exactly 180,000,000.

That trial has backlog from earlier processes only. Senders that return without a restart first send up to four old batches each from memory, which was not measured at this scale.

**One sender is cut off for 50 s,** at 20,000 events a second, in one run. Its backlog drained at 14,000 a second, no window was marked after its return, and from the second on results came as early as before.
Cut off again and closed, it left its minute of marked windows, as without a spool, and the next client sent the rest. The results counted exactly the 4,056,800 events recorded.

**Kills.** The [trial for Python and Node](spool-in-python-and-node/trial.py) ran twice with [a Java worker](the-spool/Worker.java), at a load of about 200 on 32 cores. Its buffer held only eight seconds.

| Workers × events/s | Lives | Saved | Twice or wrong | Missing |
|---|---|---|---|---|
| 3 × 5,000 | 27 | 1,420,805 | 0 | 500, counted as dropped from a full buffer |
| 4 × 500, with pauses of 8 s | 35 | 83,750 | 0 | 1,346, counted as unknown: the first limit below |

**An hour.** `SpoolIT` shifts only the clients' clocks, since a group counts silence in seals. So it also ran once with a real wait of 62 minutes after the kill, and the default retention.
All three clients passed. It was seen to fail with duplicates when a sent batch was written as new.

## Limits

- A worker is paused, another takes its files, and the first wakes and has one of those batches withdrawn, as for a barred region. It may not send the other events again, and the second worker then gets 409. They are lost, and counted as `unknown`.
- A session's very first batch may never have arrived. A group that has since forgotten over 4,096 sessions may refuse it after 75 minutes. It is then `unknown`.
- Batches that are sent and unanswered never leave memory, so a node that takes batches and gives no receipts can still fill a small buffer.
- The limit on bytes is checked against the other workers' folders every ten seconds, so together they can pass it for that long.
- No test cuts the power or hangs a real disk; `SpoolTest` blocks the disk's thread. Each Java client with a spool has a thread for it.

## Wrong guesses

- The first design kept a batch under its live number when its rename took too long. That number was then settled as a gap, so the batch would have got 409. The file is now renamed back.
- It also removed a refused batch's file before its parts had their names, and sent several sessions over one connection. The author of the other two clients found both by reading.
- A method named `isFromSpool` became a field of four messages between nodes. `FormatShapesTest` caught that.
