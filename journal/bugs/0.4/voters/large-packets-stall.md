# One node whose large packets were lost stalled all results

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Packets over 1,400 bytes from the voters' leader were dropped for 33 s, as by a wrong MTU. Results took up to 36 s. Cutting that node off
altogether cost 1.4 s.

## Cause

Heartbeats and the voters' probes were tiny, so they passed. The node kept its logs and the lead, although none of its real work got
through.

## Fix

Those four messages are now `Padded` beyond 1,500 bytes, so such a link counts as cut. In four episodes of the original fault, results then
took at most 0.3 s.

The probes of storage nodes are not padded, and neither is anything padded to the size of a jumbo frame. A fault that spares the peer port,
or only packets up to 1,500 bytes, is found only as a stall, as before.

## Cost

Each heartbeat, probe and reply is 1.5 KB larger: about 30 KB a second for each node that is watched. Receivers skip the field `padding`.

## Test

`PaddingTest` checks the sizes on the wire. The simulation has no packets, but its scenarios cover the cut link that such a fault now
amounts to.

## Review

A second engineer only checked which messages are padded. The limits above stand.

## What the first fix left open

Found by a tester who ran the old reproductions again, at commit 2e22a2a3. In 2 of 12 episodes of the original fault, results were partial and took up to 22.5 s and 33.3 s. The four episodes above had been too few to show that.

The cause comes from the code and from the nodes' logs of one episode. Those show the failed terms, but neither votes nor a voter's verdict on its links, so the rest is inferred.

1. A leader needs 0.7 s of late probes to find itself outclassed. Its followers leave after 0.5 s of silence, which begins with the first large write that is lost. So its term can end before its verdict, and it then enters the election without a pause.
   Votes are small, and nobody has a longer history, so it can win. In the good episode of the same run the leader logged that it resigned, and in the bad one it did not.
2. `GuardedPeer.resign` ends only a term that serves. The new term never does, because what the leader sends to its followers is stuck behind a large packet. It fails only at a timeout of five seconds.
3. A voter is outclassed only while echoes say that the others are fit, and an echo counts for three seconds. Padded probes get no echo at all. So by the next election the voter takes itself for as good as any, and stands again at once.

In the logs, at least three terms in a row failed, and another voter led only 24 s after the fault began. Takeovers need the metadata, so the node's groups had no working owner until then.

No change was made to the product. A fix needs two parts: a voter must remember that it was outclassed until its links are good again, and it must give up a term that has not begun to serve as soon as it is outclassed.
The first alone would leave one failed term of about seven seconds, which can still make a result partial. Both change when elections end after any fault, and a remembered verdict is wrong once one of the others has failed too.
As the bug shows in one episode of six, it takes dozens of episodes on real nodes to tell a fix from luck, and there was no time for those before the release.

`LeaderFitnessTest.aVoterLeavesTheElectionToOthersAfterATermThatItCouldNotBegin` shows the third step, and is expected to fail. With one second of lost probes in place of six, it passes. No test shows the first two steps.

## The second fix: the others decide

Three real nodes in network namespaces had windows of 2 s and 8,000 events a second, on three cores of a busy machine. Each fault struck the voters' leader 0.2 s before a window's end.
Their logs showed a fourth step, which the two planned parts would have missed. When the leader could not be *called*, its own probes were fine, so it never found itself outclassed.
Both followers left it, chose it again, and spent a second trying to connect. By the code, each takes the other's "following" and the leader's "leading" for a quorum. A lossy leader that had already resigned was dialled in the same way.

So the verdict moved to those who vote. For the first two seconds of an election, a proven voter drops the votes of every voter with two late probes among its last twenty, or that calls itself unfit, provided that the rest are a sound quorum.
To ZooKeeper those are lost messages, so it bears on no promise of safety, and after two seconds the election is as it was. A term that cannot begin is then never started, and the planned resignation from such a term was not built.
A voter does now remember that it was outclassed until its links are good. That only delays it by two seconds in each election; it resigns only on fresh echoes.

| Fault of the leader | Worst result before, s | After, s |
|---|---|---|
| Cut off | 1.3 | 1.2 |
| Its peer port is cut | 1.5 | 1.5 |
| It cannot be called | 2.4 | 1.4, 1.2, 1.2 |
| It cannot call | not run | 1.4 |
| Its large packets are lost | 2.7 | 1.0, 1.5, 1.3 |
| Large packets to it are lost | not run | 0.2 |
| 30% of its packets are lost, each way | 2.9 | 2.3, 1.0, 2.2 |

Each figure is one episode. The 8 s that a check of 0.3.0 had seen for four of these faults did not show before the fix, nor did the rare stall of 30 s. So these runs show the second of re-dialling gone, and that the rare stall is gone rests on the mechanism.
With 30% loss the new leader came only after 1.7 to 2.6 s, so the aim of 2 s is missed there. Enough pings get through to hold the followers, so the term lasts until the leader has counted seven late probes.

Among five voters, a leader that was killed, lost its large packets, could not be called or was cut off cost 0.9, 1.5, 1.0 and 1.1 s. It owned no group, and the delay was about that of the election, presumably because the readers asked for `latest`.

`LeaderFitnessTest.aVoterLeavesTheElectionToOthersAfterATermThatItCouldNotBegin` now passes, and `aVoterWhoseProbesAreLostIsLeftOutBeforeItsFollowersLeaveIt` is new.
