# Any node could pass the seats of a restore drill to the real voters

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

By reading, and then in tests on real voters. A copy of the cluster had replaced a voter. Its file `voters` came to a node of the real cluster that has no vote, and the real holder of that seat gave up its vote.
The same happened through a voter whose database alone was erased. A node without a vote also took those seats from a voter that had the drill's whole disk, and that the real voters kept out.
A drill at other addresses moved the real voters' idea of each other's addresses in the same way.

## Cause

Voters ignore the seats of a voter whose history conflicts with theirs. But a node that has never served has no history, so it conflicted with nobody, and the later handover or move won.

## Fix

- A voter that has served takes seats from a node that never has only if that node votes, and only if the guidance in the voter's own database holds each handover.
  To refuse all such nodes would be wrong: after a crash of all, the heir may be the only one that has heard of its handover.
- A voter that has never served gives up handovers that its leader does not know, before it follows. So it cannot pass them on later.
- A node that searches for the voters believes a proven one at once, and another only if no other answer conflicts with it.

A node without a vote that can reach only the wrong disk still takes its seats, but no voter takes them from it. A voter with a drill's list waits for the drill's heir, and says so, until its whole `data_dir` is emptied.

## Cost

While no voter is proven and one is silent, a node that searches learns of new seats a second later.

## Test

`BranchTest.aNodeWithoutAVoteDoesNotPassOnTheSeatsOfADrill`, `aVoterWhoseDatabaseAloneWasErasedDoesNotPassOnTheSeatsOfADrill`, `theHeirOfADrillGivesItsSeatBackBeforeItServes` and `aNodeDoesNotTakeTheSeatsOfADrillFromAVoterThatIsKeptOut`, and
`GuardTest.onlyAVoterIsBelievedWhenItSaysThatASeatHasMoved`. `FormerVotersTest.theVotersFindInTheirDatabasesThatAnHeirWithAnEmptyOneIsRight` has the honest case.

## Review

A second engineer got round this fix on real voters in three ways, since it covers only nodes that have never served: through [a lagging voter](lagging-voter-passes-drill-seats.md),
from [a drill that runs beside the cluster](drill-takes-running-seats.md), and from [one that ran while it stood still](drill-beside-stopped-cluster.md).
Believing no node without a vote also let [a crash in a handover](../failover/handover-known-only-to-leaver.md) stop the metadata.
