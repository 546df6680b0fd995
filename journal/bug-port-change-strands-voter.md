# New ports for all voters could not be rolled out

Status: partly fixed. A voter still waits if no other has its new file yet. So does a node without a vote that has not noted the former addresses.

## How it showed

Found by a tester of the operator's tasks. `port` was changed in the list of hosts, so `setup` wrote every voter's new ports into every file. The first voter that was restarted waited for the other two, although both were up (P69, P59).
Restarting a second stopped the cluster until the third was restarted too. Nothing was lost.

## Cause

Until a seat has moved, a node's configuration outranks the addresses on its disk. So the restarted voter looked for the others only at their future ports, and they looked for it only at its old ones.

## Fix

A voter that cannot join also introduces itself at the addresses in its database. A voter at a new address that lists only new addresses is [what a copy of the cluster looks like](../docs/design/metadata.md#a-copy-of-the-cluster).
So before a running voter refuses it, it reads its own file again, which a drill does not touch. If that lists the asker at that address, it answers, and both record where they are.

## Why it waits for a file

Stop one voter, and start its disk with a list of new addresses. That is the first step of the change, or else of a drill from that disk, which may run on the same machines. While the other voters' files are unchanged, every node has the same in both.
Going on would hand a real seat to the drill, whose other voters would then form a second quorum with it. This holds for any number of voters.

## A node without a vote

A tester of the fix changed all ports of four nodes with three voters, installed every file, and restarted the node without a vote first. In both runs it was not ready after 100 s, and said that each voter "does not answer".
The voters then answered `/-/safe-to-stop` with 503, so a scripted rollout stopped. Nothing was lost.

Only a voter had the former addresses, in its database. And a running voter admitted only an asker that its new file listed as a voter.

Such a node now notes in `last-reached` where it has used the voters, and introduces itself there while it cannot join. A voter admits it if its own file by now has all of today's voters, each at an address that the asker lists.
One shared address would not do: an old file may list retired founders, on whose machines a drill runs.

We repeated the tester's case once on each build. Before, the node was not ready after 60 s. Now it was after 7 s, and the three voters followed in 6 to 9 s each, with `/-/safe-to-stop` asked before each.

## Cost

A drill's voters introduce themselves to the real ones once a second until they have a quorum. Each refusal reads one file. Its other nodes do the same until they have joined, and each node without a vote keeps one more small file.

## Test

`FormerVotersTest.newPortsForAllVotersAreRolledOutOnceTheyAreInEveryFile`. `aVoterRejoinsThoughItListsTheOthersAtTheirFutureAddresses` is its first step without the others' files, and is expected to fail.
`aRolloutOfNewPortsMayBeginWithANodeWithoutAVote` was too, until the second fix. `itMayAlsoIfThatNodeHasNotNotedTheVoters` still is, since a node that last ran 0.4.0 has no note. `aNodeWithoutAVoteIsRefusedWhileNoVoterHasItsListOfAddresses` has the drill.
On three real nodes, each was ready within 8 s of its restart.
