# A node that was cut off denied restored windows

Status: fixed.

## How it showed

A node that could not reach the voters went by their last word. If that was "no restore has begun", it answered 404 for a window that other nodes showed, and left it out of ranges and rollups.
The guide admitted that. Its plain read of the record could also be stale. `RestoreScenariosTest` cuts a node off during a restore, and got the denial.

## The options

| Option | Verdict |
|---|---|
| Always ask the voters, by a read that cannot be stale | Exact, but every chart of a young cluster costs a vote and needs a quorum. |
| Ask the publisher, through which every restore goes | Its proof that it is still the publisher is a vote too. |
| Trust the last word for some seconds, and let the restore wait that long | A lease, which rests on clocks. Early ranges would also fail soon after the quorum. |
| Tell every member before the restore counts as done | Chosen. |

## The fix

The publisher records the plan, stores the pieces, lists the members afresh, and tells each that a restore has begun. Only when all have answered does it mark the restore as done (`RestoreNotices`).
Each process asks the voters once when it starts, by a read that cannot be stale. So a process that has heard of no restore from either knows that none is done. One that has heard of it asks the voters, or answers 503.

A machine that is resumed from a snapshot has forgotten the notice, and a node that was dropped from the members gets none. So a node also needs the word of one of four other nodes, storage nodes first, which costs a message and no vote.
A node that is wholly cut off therefore says that it cannot tell. A denial would need two such forgetful nodes at once, which is beyond the fault model.

## What it costs

A restore ends only while every member answers, and names the one that does not. A node's start costs one more vote. Neither was timed.

## A backup that was killed

`restore` refused a folder whose *first* run had been killed, but not one whose later run had. That one may hold results without their summaries, and a cluster takes only one restore.
Any change to the folder now clears the mark, until the run ends. `--skip-damaged` still restores what is there. `InterruptedBackupTest` has both cases.

## The second fix: ask the voters

A review of 0.4 kept this open. Two nodes that have both missed or forgotten the notice still vouch for each other, and one silent member keeps a restore from ending. Neither was run on real nodes.

No rule can have all three: a restore that ends without a member, a member that answers without the voters, and no false denial. A member that is cut off sees the same whether or not a restore has ended.
True answers come first, so the option that was first turned down now stands. A node that knows of no finished restore asks the voters, by a read that cannot be stale, before it denies a window. The witnesses are deleted.
Notices are sent only until the upgrade is finalized, since nodes of 0.4.0 rely on them.

**Cost.** A request that begins before the cluster's first window takes a vote, which the node's readers share, at most 50 a second. Without a quorum it gets 503.
That is less than it looked, since `latest`, and so every live chart, already takes a vote. It was not timed.

**Tests.** In `RestoreScenariosTest`: `onlyTheVotersCanRuleARestoreOut` and `aRestoreEndsWithoutASilentMemberWhichThenDeniesNothing`. Both failed with the notices and witnesses put back. The first replaces a test that demanded the denial without voters. The earlier scenario stays, for format 9.

The rule for killed backups above is [overturned too](killed-backup-blocks-restore.md).
