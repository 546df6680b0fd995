# A first voter with an old disk served alone beside the grown cluster

Status: fixed in 0.6, where [a first voter waits for a storage node](../../../decisions/voters/first-voter-waits.md).

In 0.5.0 it was: partly fixed.

Found by an outside test of the operator's tools.

## How it showed

One voter had become three. The first machine booted from a snapshot from before that, which included its configuration. It led its old metadata alone while the other two were up and reachable.
It was ready, lacked a region, and confirmed a change that the cluster never got, in 2 of 2 runs. In a run with five nodes, the two without a vote joined that past too.

## Cause

A single voter is its own quorum, and checked only its own configuration. The other voters asked it twice a second, and it ignored them, since they counted other seats.
A node without a vote took a shorter list of seats from any voter that served.

## Fix

Each node keeps the latest committed voters, and [brings them to any that they supersede](../../../decisions/voters/superseded-voters.md). The configuration and the file `voters` would not do, since both may list voters that never served.

- A single voter learns the count from any voter whose history began with the same epoch as its own. It does so even if the histories conflict, which they do once it has served.
- At its start it asks the members in its database, and waits 2.5 s to be asked, since the added voters may be machines that it has never known.
- With a higher count it does not serve, and `status` says why. If its node has joined already, that node exits, and waits after its next start.
- A node of a grown cluster uses the first voter's metadata only after that voter has answered with more than one seat. A node of 0.4.0 refuses the new request and ignores the new file, so both are used in format 9 too.

The new test found another bug. After a stop of all, an emptied first voter waited for ever if the added voters' ids sorted before its own. Its configuration gave it the wrong seat, and it took the order only from a proven voter.
A node that has never served now takes the order of the same voters from one that has.

## Cost

A single voter that may grow serves no sooner than 2.5 s after it starts again. One with `copies = 1` cannot grow, and does not wait.
Before a whole cluster is restored from before its growth, all nodes that know of the growth must be stopped.

## What remains

While no node that knows of the growth reaches it, the first voter serves the past. It has the same files as a single voter after a power cut at the moment of the snapshot, with any other members down, and it hears the same.
That one must resume by itself, so this one does too. It stops when the first such node reaches it. Delete the first machine's snapshots after adding voters.
The argument does not depend on how many voters or zones the cluster has by then, since the snapshot knows of none of them.

## Test

In `SeatGrowthTest`, three tests fail without the fix: `theFirstVoterDoesNotServeAloneIfItsConfigurationHasGoneBackToo`, `aFirstVoterThatServesThePastStopsForGoodOnceAnotherVoterIsBack` and `aNodeWithoutAVoteStopsAFirstVoterThatServesThePastAndDoesNotUseIt`.
`aFirstVoterThatNobodyReachesDoesNotServeThePast` is expected to fail. The script that showed the bug no longer does.

## Review

A tester who did not write the fix found two holes on real nodes.

- The wait and the question at the start were made only if `copies > 1`, and the default, `"auto"`, is stored as 0. All tests had set 3. That is fixed, and `aSingleVoterListensForAddedOnesWithTheDefaultCopiesToo` failed before.
- Nodes without a vote that had kept running did not stop it, although they talked to it. They asked a voter for its seats only once. Now they do so every second, and `aNodeWithoutAVoteThatHasKeptRunningStopsTheFirstVoter` fails without that.
