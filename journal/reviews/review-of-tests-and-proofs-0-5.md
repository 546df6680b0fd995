# A second reader's check of replaced tests and of the voters' proofs

Status: a review. Eight checks had been eased, and were tightened again. Several proofs leave a fix to try.

Someone who wrote none of the changes read them. Nothing was run, so each counterexample below is a lead.

## Replaced tests

Every change to an existing test, harness, judge or model was read. Seven were weaker, and have been made strict again:

- `ResumedWriterTest` had dropped its idle member on the smaller side of a split. Only the even split contradicted another test.
- `FourCopiesIT` let an early "safe to stop" pass.
- The simulation's model accepted withdrawals though no region had been refused.
- `SeatsTest` repeated a handover after any failure.
- `DashboardIT` excused any request for a window that the page itself called delayed.
- `DashboardModulesIT` no longer watched a range while it loaded.
- `NestedSpanScenariosTest` asserted only after a crash of all, which could have released a stuck span.

One was still weaker when the reading ended. The torture's new judge of `cut_short` was changed after it failed twice. One misdated event now excuses a false mark, which leaves few windows checked. It should take a share near the one that marks, and has since been given 0.5%.
The judge also excuses events that broke their sender's watermark. That is sound. But an unmarked window that lacked 20% was never shown to be such a case, so it remains a suspected wrong answer.

`SpentReserveIT` has a gentler set-up: a longer retention while it loads, and no ballast for the last quarter. Its fault and assertions are the same. Three mutations of `FailoverRulesTest` went with their code, and their scenarios stay. The other changes are as strict.

## The arguments that no fix is possible

| Case | Three machines | Four | Five or more | Five or more in three zones |
|---|---|---|---|---|
| [Superseded voters](../decisions/voters/superseded-voters.md) | holds | holds | holds | holds |
| [Two bad disks](../bugs/terms/two-bad-voter-disks.md) | holds | a fix is left | fixes are left | fixes are left |
| [Fast clocks](../bugs/terms/fast-clocks-at-a-start.md) | holds only if all are fast | the same | the same | the same |
| [A resumed machine](../bugs/terms/reverted-machine-stays-proven.md) | holds for a frozen voter | a fix is left | holds on five only | holds on five only |
| [A clock's step](../bugs/open/clock-step-beside-crash.md) | holds | incomplete | holds with two voters away | holds with a two-voter zone away |
| [A restart beside a lost voter](../bugs/open/failed-write-beside-lost-voter.md) | holds if both restart | the same | likewise, with two voters away | likewise, with a two-voter zone away |
| [A long split](../bugs/open/long-split-redates.md) | holds for senders that stop | the same | the same | the same |

**Superseded voters** take less than was claimed. One may be empty, and one that was down before the handovers only has to start, as a lost zone's two would. So one restored machine can be enough.

**Two bad disks** can lose a write even with all five voters up. A leader yields only to what the fifth has noted as committed, and that note is saved twice a second. After a kill, the fifth may hold the write without it. The others wait until it answers, not until it votes, so four can elect without it, and it then drops the write. The test stops its voters cleanly, which saves the note. A leader should yield to the last logged write.
What nodes without a vote have seen is ignored once a quorum plus one agrees. On four machines, heeding it could show the loss, and on six or more prevent it. Four voters on four machines would put each write on three disks.

**Fast clocks.** If one clock is right, the time could start from it, as it already does after a short outage. One slow clock would then hold the time back. That is a choice, and no proof.

**A resumed machine** is outvoted if any two quorums share two voters. Three of four do. So do four of six, which also outlast the loss of one of three equal zones. On three machines, the case of five seconds could be closed at the price of slower takeovers.

**A clock's step.** A fourth machine that stayed in touch could tell the two runs apart, since only one has a frozen voter. The argument needs that machine frozen too. Five voters go on beside one lost voter, but wait beside two.

**A restart.** The argument does not cover the usual case, in which the other voter has run and stayed in touch.

**A long split.** The promises conflict only once a sender stops sending. The Python and Node clients allow 16 unsettled batches, while a node remembers 1,024. For them the stall is partly a choice.

## The kept proof, and the promise from afar

`KeptProof` had one narrow hole, which is closed. It accepted a drill's files of an epoch that the voter had promised but never entered. No other loss was found: the synced position is noted before each acknowledgement, the log is written and synced again as it loads, and lapses still end the proof.

No loss was found in `GuardedPeer.promiseFromAfar`. It promises only a higher epoch, on disk before anybody hears, and states its true position. The leader still needs a connected quorum to commit.

## A second review

Another reader found `ArchiveRig`, `FourCopiesFixture`, `TwoVersionsTest`, `BeginningTest` and `KafkaBridgeIT` as strict as before. Two checks had been eased, and both are restored: [the set-up of `SpentReserveIT`](../decisions/testing/chance-failures.md), and [the torture's judge](../superseded/cut-short-by-one-rule.md#the-tortures-judge), which excused events behind a watermark.
