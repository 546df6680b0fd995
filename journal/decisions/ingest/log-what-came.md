# The log holds what the client sent

Status: in force. An entry holds each batch's events in form 6, as they came. Lists are logged again with each window, and a batch with an unknown list is withdrawn.

This follows [dictionary.md](dictionary.md). [form-6.md](form-6.md) has the encoding, [making-lists.md](making-lists.md) the lists' life, and [pinned-and-blind.md](../summaries/pinned-and-blind.md) the counting.

## The problem

On 0.5.0 an owner took apart what the client had encoded, looked each name up in a dictionary, and encoded the batch again. At 9 M events a second, making entries took 33 ns an event and checking 31,
and each copy stored 7.0 bytes. An early prototype that logged the client's bytes took 3 and 5 ns, and stored 4.9. It had one fixed list, no queries and no way to upgrade.

## The design

1. An entry of format 11 has its batches' heads as before, and then each batch's events as they came. JSON, spans and the forms 1 to 5 are converted when the entry is made, against the newest list of their audience.
   That is after the digest is taken and after spans are judged, so neither knows of it. Events keep their sender's order.
2. An entry of the kind `LISTS` states all live lists, so retiring one is leaving it out. It is written again wherever the log reaches a new window, just before the seal or the batch that does so.
   If the log reaches a new window with any other entry, no list is live. That is how lists lapse on a full disk without a write.
3. A batch is first looked up in its session. If it is new and its list is not live, is another audience's, or names a region that has been retired, the owner logs a withdrawal in its place.
4. Every reader gets `LoggedBatch`es from an `EntryReader`, whatever the format. So there is one way to count, to filter and to replay.

## The choices

**How a refusal becomes final.** A client whose list is refused sends the events again under a new number, so no delayed try may be saved later.

| Option | Why or why not |
|---|---|
| Retirement is final in the log, and the refusal waits until that is durable | It says nothing of a list that the owner merely does not know, as after lost entries. Safety would rest on the lists. |
| **A withdrawal in the session** | It is what 413 and refused regions already do. It costs a head of about 50 bytes, and any list may then be forgotten at any time. |

**Where lists are repeated.** Only the last of these was built.

| Option | Why or why not |
|---|---|
| In the checkpoint | A query reads a window's entries and no checkpoint, and a large checkpoint is not written at each seal. |
| Before a run's first batch that uses the list | An idle log writes nothing. But an owner that dies just after a seal leaves no list, and all its clients' batches are withdrawn at the worst moment. |
| Inside the entry that reaches the window | A full entry and 2 MB of lists do not fit the log. |
| **An entry of its own, before that one** | No durable seal is without its lists. Older versions are not written as differences, since they live for a few windows only. |

The log then holds 4.91 bytes an event where 4.83 were sent, with the list, the heads and the checkpoints.

A batch of spans is told the index of its entry when it is admitted, and an entry of lists would shift that. So the lists are written before any batch of a step is admitted. `LoggedFormatScenariosTest` fails otherwise.

**What to write until the upgrade is finalized.** Each entry of format 10 is now a run by itself, which 0.5.0 reads as any other. Its writer and reader take 216 lines in `legacy`, where `Dictionary`, `MerchantColumn`, `Columns` and `BatchCursor` had 905.
The owner reads its own entry back to count it, so it cannot differ from a replay. `Packing` stays, for checkpoints and heads.
A log's format rises only at its next seal, so for up to a window it may get form 6 and must spell it out. That format has no place for labels and amounts, which are dropped there.

## Figures

[EntryBench](log-what-came/EntryBench.java) gives four groups of the reference load to one thread in turn, through `GroupState`, with batches of 250. Each figure is the median of five rounds, in ns of CPU an event.
The machine was full with other work, and rounds differed by up to 40%. "Before" is the last commit with the dictionary. Its replay took 34 ns here, and 46 in the prototype's harness.

| Sent, and the log's format | Bytes stored | Check | Owner | Replay |
|---|--:|--:|--:|--:|
| Before: form 5 | 6.94 | 25 | 66 | 34 |
| Before: rows, as from JSON | 6.94 | 38 | 74 | 34 |
| **Form 6 with a list** | **4.91** | **6** | **37** | **32** |
| Form 6 without one | 7.99 | 15 | 82 (60 at best) | 82 (59 at best) |
| Form 5, converted against a list | 4.91 | 29 | 100 | 34 |
| Rows, converted against a list | 4.91 | 50 | 149 (114 in an earlier run) | 48 (38) |
| Form 5, format 10 | 7.71 | 22 | 153 | 77 |
| Flat traffic, before | 11.98 | 32 | 123 | 94 |
| Flat traffic, form 6 | 11.77 | 12 | 137 | 138 (117 at best) |

A second run of flat traffic, with both builds side by side, had the replays the other way round: 142 before and 123 now. So it shows no difference that these runs can tell.

So checking and saving an event takes 43 ns in place of 91. **The goal for a replay, 25 ns, is missed,** and a replay is hardly quicker than it was. A profile of it:

| Part | Share |
|---|--:|
| The names that are spelt out: their shards, queues and tables | 37% |
| Latencies, regions and flags, with their decoding | 31% |
| Decoding and counting the listed merchants, and the rest of the recorder | 18% |
| Checking the columns again, heads and sessions | 14% |

[One node](log-what-came/ways.py) with all 16 groups, on the same full machine, one run each, in ns of the whole process without the JIT:

| Way in | 0.5.0 | Now |
|---|--:|--:|
| JSON, 200,000 events a second | 1,286 | 1,346 |
| OTLP, 50,000 spans a second | 13,749 | 10,592 |
| The Java client of 0.5.0, 1.5 M events a second | 360 | 420 |

None is slower by a fifth, but the old client is near it. Single runs there vary by as much, and its load, on one core, fell seconds behind on both builds.

On five two-core nodes at 12 M events a second, with standbys, one profile gave the groups' threads 22% of the nodes' CPU, and the threads that replay and seal 7%. The JIT still took 23%, and the cluster had fallen behind and redated a fifth of one window, so this is not its steady state.

| In the groups' threads | Share |
|---|--:|
| Counting the events | 45% |
| Admission, nearly all of it `WindowRecorder.likelyBytes` | 13% |
| Sampling for lists | 7% |
| Receipts, with the times of redated events | 7% |
| **Making entries** | **5%** |
| Sessions, the closing rule, waking up and the rest | 23% |

`likelyBytes` wants 16 events of a batch, but the cursor of form 6 decodes them all, into new arrays. That is the next thing to cut, by looking at fewer batches or by sampling while the batch is counted.

## What failed, and wrong guesses

- **I expected the log's format to decide a replay's cost.** It is a seventh. The dictionary was cheap to replay, since it counted every merchant of a run by number, also the rare ones. A list covers only the frequent ones.
  So a batch without a list now costs a replay about twice as much as before.
- **I guessed that conversion would cost about what the dictionary did.** It first took 75 ns against 27, much of it in cache misses on the list's names. Looking each distinct name up once, and in stages, brought that to about 60.
- **The first reader of format 10 made rows and converted those.** It was never run: counted by its parts, it would have taken several times as long. It now fills the decoder's arrays from the stored columns.
- **A token's share of memory rested on a wrong estimate.** `WindowShares` kept a token one and a half times its *estimated* use of the last window, and compared that with real bytes. The dictionary's waiting counts had made
  known merchants look new, which hid the gap. Without them a modest token saved 70,000 of 200,000 events beside a flood. Both sides are now scaled alike (`AdmissionTest`).
- **An entry of a format above 11 was marked as one of format 10.** That did no harm while both had the same columns. `RollingUpgradeIT`, with its made-up next release, found it.
- **The recorder's new cells and queues added 129 KB to a batch's charge.** A megabyte of long names went from 9,088 to 9,217 KB, past the 9,144 that `LimitsIT`'s heap allows one batch.
  The charge had counted 2,500 KB for the tables' queues, which can hold 1,026 in all, so it is now capped at that. A smaller batch within 129 KB of a smaller heap's limit can still be newly refused, and must be split.
- **Form 6 in the simulation's senders lightened a scenario.** `SurgeScenariosTest` makes its load from one long name, which form 6 spells once. Batches with long names therefore stay in rows there.
