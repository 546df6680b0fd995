# An earlier cluster's note can still keep a voter out

Status: fixed.

## How it showed

Found on real nodes by a tester of [the fix for such notes](../../0.4/voters/foreign-note-unseats-voter.md). A machine had passed its seat on in an earlier cluster with the same list of voters, and still had its `.retired` note.
With an empty data folder it replaced a dead voter of a new cluster. That went wrong in two ways (P14, P59, P66). The code before that fix does the same, and both cases pass without the note.

- The new cluster had passed on another seat, and the node could not reach the metadata ports for its first eight seconds. It then joined, and `magpie status` listed it as a voter and reported nothing, but it ran no voter.
  One more crash stopped the results, in both runs. A node that joined at once, or a cluster without a handover, did well.
- A second voter restarted before the node had joined, and waited for the third. The node took no seat, and the cluster was still stopped after 100 s, in both runs. Here the node's status names the note.

## Cause

A node with an empty folder believes its note until it has joined, and `Seating.forgetForeignNote` then drops the seats only if they hold no handover beyond the note's.
In the first case the node has meanwhile asked the voters, and `Seating.learn` has merged their handover with the foreign one. In the second it cannot join, because the quorum needs its vote.

## Fix

The node drops all that it has from the note, whatever was merged into it. It does so as soon as a voter that has served answers for another cluster, without waiting to join.

We had feared that retired founders might have founded that cluster by mistake. But then it exists already, and the node would join it and drop the note anyway. Voters that have not served say nothing of a cluster, so the note still prevents a founding.

It costs nothing.

## Test

`FormerVotersTest.anEarlierClustersNoteKeepsNoVoterOutIfTheNewClusterHasPassedOnAnotherSeat` and `anEarlierClustersNoteDoesNotKeepOutAVoterThatTheOthersWaitFor` were expected to fail, and pass unchanged.
