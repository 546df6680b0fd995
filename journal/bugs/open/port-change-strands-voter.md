# New ports for all voters could not be rolled out

Status: partly fixed. A voter still waits if no other has its new file yet, and so does a node without a vote that is restarted first.

## How it showed

Found by a tester of the operator's tasks. `port` was changed in the list of hosts, so `setup` wrote every voter's new ports into every file. The first voter that was restarted waited for the other two, although both were up (P69, P59).
Restarting a second stopped the cluster until the third was restarted too. Nothing was lost.

## Cause

Until a seat has moved, a node's configuration outranks the addresses on its disk. So the restarted voter looked for the others only at their future ports, and they looked for it only at its old ones.

## Fix

A voter that cannot join also introduces itself at the addresses in its database. A voter at a new address that lists only new addresses is [what a copy of the cluster looks like](../../../docs/design/metadata.md#a-copy-of-the-cluster).
So before a running voter refuses it, it reads its own file again, which a drill does not touch. If that lists the asker at that address, [and agrees with the asker's list](../0.5/voters/drill-takes-seat-by-old-file.md), it answers, and both record where they are.

## Why it waits for a file

Stop one voter, and start its disk with a list of new addresses. That is the first step of the change, or else of a drill from that disk, which may run on the same machines. While the other voters' files are unchanged, every node has the same in both.
Going on would hand a real seat to the drill, whose other voters would then form a second quorum with it. This holds for any number of voters.

## What remains

A tester of the fix changed all ports of four nodes with three voters, installed every file, and restarted the node without a vote first. In both runs it was not ready after 100 s, and said that each voter "does not answer".
The voters then answered `/-/safe-to-stop` with 503, so a scripted rollout stops. Nothing is lost, and the rollout passes if the voters go first.

Only a voter has the former addresses in a database, and a running voter admits only an asker that its new file lists as a voter.
A fix must tell other nodes where to look, and admit any asker that lists a voter of that file. That widens the check which keeps drills out.

## A failed attempt

Such a node noted in a file where it had last used the voters, and introduced itself there while it could not join. A voter admitted it if its own file had all of today's voters where the asker listed them. The rollout then passed on four real nodes.

We had thought only of a drill's node that reaches real voters. A tester of the change showed the reverse. The voters move while the node is down, and a drill then runs on their old machines.
The node, with a right configuration, asked there too, and the drill's voters knew it as a member. It joined the drill, and all 21 events that it confirmed were lost to the real cluster. That is worse than the wait, so we took the change out.

A further attempt would believe a voter at a former address only if that one's file lists the voters where the node's does. That needs a new field in the answer, and was not tried.

## Cost

A drill's voters introduce themselves to the real ones once a second until they have a quorum. Each refusal reads one file.

## Test

`FormerVotersTest.newPortsForAllVotersAreRolledOutOnceTheyAreInEveryFile`. `aVoterRejoinsThoughItListsTheOthersAtTheirFutureAddresses` is its first step without the others' files, and is expected to fail.
So is `aRolloutOfNewPortsMayBeginWithANodeWithoutAVote`.
On three real nodes, each was ready within 8 s of its restart.
