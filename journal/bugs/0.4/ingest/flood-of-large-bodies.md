# One source's large bodies starved light senders and results

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

`audit/drills.py glutton --seed 2105` confines three nodes to one core, while one source sends 64 JSON bodies of 700 KB at once. Results were partial or up to 18 s late, light batches waited for 12 s,
and some got 429, "this node has too much to parse" (P67). It did so in each of two more runs.

## Cause

The drill's ordinary traffic already fills that core. On top of it, the nodes parsed the flood's bodies as fast as they could, and found out only afterwards that the group had no room. In one run 24 were saved, and 123 were parsed and
then refused by the group. The parsers alone took a fifth of the core. The first burst was let in whole, and kept its owner from answering for so long that other nodes took its logs.

The parsers shared their queue by address, and all of the drill's senders have the same one. So a light sender's compressed body waited behind the flood until it was refused.

## Fix

Each source has a congestion window for its large bodies on each node (`Pacer`). It begins at one, grows while answers are prompt, and is halved by a slow answer or a 429, after which the source also pauses.
Bodies beyond the window wait unparsed. To refuse them at once would have been worse, since their sender then sends them again. The source's name is found without parsing the events.
Paced bodies have their own share of the parsers' queue, so a flood of others from the same address does not keep them out.

Pacing alone was not enough. With a first window of two, the drill passed in one run of two, and with a window of one in two of three. In both failed runs no light sender got 429, but one window was held for 14 s:
after a takeover or a long pause, each short pause renewed its wait. That was fixed in `SealPolicy`, and the failure detector now bears longer stalls on full processors. With all of these, the drill passed in five runs of five.

At first the name was only guessed from the two ends of a body, and exports of traces were not paced. Now `SourceFinder` follows a body's quotes and brackets to the name that the parser will read,
and an export counts for the source that has most of its spans (`MainSource`).

Then the binary protocol was paced too. A frame that waits for its turn stays charged to its sender and holds up its connection. Frames and bodies of every size now count, since a sender could otherwise cut its flood into small ones.

A paced flood of exports could still make a result partial. The owner saved all waiting batches in one task, and spans are dear. On a full core that task took five seconds, so the owner seemed to hang and lost every log of that thread, and their recovery missed the deadline.
Now it saves about 2,000 spans at a time, with the thread's other work in between, and seals only when all that had waited are through.

## Cost

A source with over 512 KB unanswered on one node needs a few round trips to reach its pace, and gets no more than that at a time while answers take over 500 ms. That now holds for a very busy Java client too.
It may take such a wait for a failed node and send through another, which is safe. A frame that has waited for five seconds gets 429.

Every batch now takes a lock and sets a timer on the node that receives it. Every export, and a large batch whose first kilobyte lacks its source, is skimmed once before it is parsed, and inflated again if it has to wait.
A backlog of spans makes more log entries, with a millisecond between them. None of this was measured.

## Test

`LimitsTest.aSourceWithManyLargeBodiesKeepsOutNoOtherAtItsAddress`, `ParsersTest`, `PacerTest`, `SourceFinderTest` and `TracesTest.aSourceWithManyLargeExportsIsPacedAndKeepsOutNoOther`.
`BinaryTest.aSourceWithManyLargeFramesIsPaced` and `soIsOneThatCutsThemSmall` fail without the pacing of frames, and `ParsersTest.soIsOneThatCutsItsBodiesSmall` without that of small bodies.
`ExportScenariosTest.aFloodOfSpansOnAFullProcessorCostsTheOwnerNoLogAndTheWindowNoSpan` fails without the steps.

On a quieter machine the drill's other floods no longer broke P67 by themselves, so busy loops were added to the nodes' one core. Each figure is one run:

| The flood | Busy loops | Before | After |
|---|---|---|---|
| Binary frames | 8 | Results were up to 12.9 s late, light batches waited 12.3 s, and six logs were taken over. | 4.7 and 6.1 s late, waits of 1.8 s, and no takeover. |
| Exports of traces | 14 | An owner stalled for 5.1 s and lost two logs. Results were up to 10.7 s late. | 5.9 and 7.4 s late. In the second run three logs were taken over. |
| Exports of traces | 20 | 9.6 s late, with three takeovers. | 7.5 s late, and no takeover. |

No result was partial in any of these runs, so the partial one was not reproduced, only the stall that the nodes' logs showed as its cause. A single batch is still one step, so a processor that is slow enough can stall an owner with one.

## Review

Someone else found no turn that leaks and no waiting body that is not charged, but found that [a light sender was held up](../windows/pacing-refuses-light-sender.md). They also ran the drill with three other floods of the same size:

| The flood | With the first pacing | After that review |
|---|---|---|
| JSON with spaces at both ends | Results were 12 s late or more, in three runs of three. | P67 was kept in the one run. |
| Exports of traces | Five results were partial and light batches waited 13 s, in the one run. | One result was partial, in the one run. |
| Binary frames on 64 connections | Results were 18 s late and light batches waited 13 s, in the one run. | It was not yet paced. |

That led to the pacing of frames and to the steps, above.

A third engineer only read the pacing of hidden sources and of exports, and found no way to lose or double an event, since a body waits before any of it is saved. That exports without a source shared one window was [a bug of its own](../windows/unnamed-senders-share-a-window.md).

A fourth attacked the pacing of frames, and found that [waiting requests filled the port's buffer](waiting-flood-fills-the-port.md). After that fix the drill kept P67 in one run with JSON, and in one with frames and eight busy loops.
Twelve connections of one source sent frames in random pieces, with slow answers, refusals and hang-ups, and none was lost, doubled or reordered. A clean stop ends a connection whose frame waits with 503, and does not save that frame.
Two Java clients with 60,000 events a second between them had none redated after all nodes had paused for 20 s, in one run on free cores and in one on a full core. By reading, the pause after a slow answer could still look like the end of a longer backlog.
In the simulation, a steady flood of spans never kept a window from being sealed, though on the slowest processors its result came up to 7.1 s after its end, and the owner lost its log in most runs, in the one that was traced while it wrote its checkpoint. A crash between two steps lost and doubled no span.

## Later

[Credit](../../../decisions/ingest/flow-control.md) has replaced the `Pacer`. That entry says where these tests went.
