# One source's large bodies starved light senders and results

Status: fixed.

## How it showed

`audit/drills.py glutton --seed 2105` confines three nodes to one core, while one source sends 64 JSON bodies of 700 KB at once. Results were partial or up to 18 s late, light batches waited for 12 s,
and some got 429, "this node has too much to parse" (P67). It did so in each of two more runs.

## Cause

The drill's ordinary traffic already fills that core. On top of it, the nodes parsed the flood's bodies as fast as they could, and found out only afterwards that the group had no room. In one run 24 were saved, and 123 were parsed and
then refused by the group. The parsers alone took a fifth of the core. The first burst was let in whole, and kept its owner from answering for so long that other nodes took its logs.

The parsers shared their queue by address, and all of the drill's senders have the same one. So a light sender's compressed body waited behind the flood until it was refused.

## Fix

Each source has a congestion window for its large bodies on each node (`Pacer`). It begins at one, grows while answers are prompt, and is halved by a slow answer or a 429, after which the source also pauses.
Bodies beyond the window wait unparsed. To refuse them at once would have been worse, since their sender then sends them again. The source's name is found near either end of the body, without parsing it.
Paced bodies have their own share of the parsers' queue, so a flood of others from the same address does not keep them out.

Pacing alone was not enough. With a first window of two, the drill passed in one run of two, and with a window of one in two of three. In both failed runs no light sender got 429, but one window was held for 14 s:
after a takeover or a long pause, each short pause renewed its wait. That was fixed in `SealPolicy`, and the failure detector now bears longer stalls on full processors. With all of these, the drill passed in five runs of five.

## Cost

A source that sends large JSON bodies in parallel needs a few round trips to reach its pace, and has one at a time on each node while answers take over 500 ms. The binary protocol, trace exports and bodies that do not show their source near an end are not paced. They have only the bounds that they had before, and the drill does not flood with them.

## Test

`LimitsTest.aSourceWithManyLargeBodiesKeepsOutNoOtherAtItsAddress`, `ParsersTest` and `PacerTest`.
