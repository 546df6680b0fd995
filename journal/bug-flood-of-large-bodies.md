# One source's large bodies starved light senders and results

Status: partly fixed.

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

What remains is the binary protocol. To pace it, a waiting frame must stay charged to its sender and hold up its connection, and the Java client must not take that wait for a failed node. That has not been tried.

## Cost

A source that sends large HTTP bodies in parallel needs a few round trips to reach its pace, and has 512 KB at a time on each node while answers take over 500 ms.
A large export, and a large batch whose first kilobyte lacks its source, is inflated twice and skimmed once before it is parsed. That was not measured.

## Test

`LimitsTest.aSourceWithManyLargeBodiesKeepsOutNoOtherAtItsAddress`, `ParsersTest`, `PacerTest`, `SourceFinderTest` and `TracesTest.aSourceWithManyLargeExportsIsPacedAndKeepsOutNoOther`.
`BinaryTest.aSourceWithManyLargeFramesIsPaced` is expected to fail. It shows that the frames are all let in, and not the late results.

## Review

Someone else found no turn that leaks and no waiting body that is not charged, but found that [a light sender was held up](bug-pacing-refuses-light-sender.md). They also ran the drill with three other floods of the same size:

| The flood | With the first pacing | Now |
|---|---|---|
| JSON with spaces at both ends | Results were 12 s late or more, in three runs of three. | P67 was kept in the one run. |
| Exports of traces | Five results were partial and light batches waited 13 s, in the one run. | One result was partial, in the one run. |
| Binary frames on 64 connections | Results were 18 s late and light batches waited 13 s, in the one run. | It is still not paced. |

So on a core that is already full, even a paced flood of exports can make a live owner stall until it loses its groups.

A third engineer only read the pacing of hidden sources and of exports, and found no way to lose or double an event, since a body waits before any of it is saved. That exports without a source shared one window was [a bug of its own](bug-unnamed-senders-share-a-window.md).
