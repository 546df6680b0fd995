# Retired founders that all return from backups revive the past

Status: partly fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All three founders have passed their seats on. They are restored from backups that are older than that, and started together while the real voters are down or cut off, or after they were removed.
They serve the old metadata under the cluster's id, so a reader at their addresses could get other results than the real cluster has published.

## Cause

All that a founder knew of its retirement lay in its data folder, and went back with it. And three whole disks that agreed asked nobody else.

## Fix

There are now [two witnesses outside the backups](../docs/metadata.md#former-voters):

- A node whose seat passes on writes a note beside its data folder. With that note it does not take the seat again, and one of three founders is enough to stop the others.
- Voters that all start ask the other members in their databases before they elect. An heir answers with the seats, even if the founders were removed.

We decided against reminding removed founders for ever. Their addresses may go to a new cluster, whose empty voters would believe the reminder.

## Why no fix is possible

What is left is that all three machines go back whole, notes included, and that no member that they know of both has a seat and answers. Compare a run in which the cluster lost power at the moment of the backups, and the three start again while any other members stay down.
They have the same files in both runs, and hear the same. A clock cannot help, since an outage may last any time. In the second run they must resume by themselves, so they do in the first.
Waiting for every member that they know would not help either, since the heirs may have joined after the backups. Only an operator's word for every start of all voters would stop them, and that breaks the promise that Magpie resumes by itself.

## Cost

One small file outside the data folder, which the systemd unit must be allowed to write. Restoring a whole cluster from before a handover now includes deleting those notes.
A start of all voters takes up to a second longer if another member is silent.

## Test

In `FormerVotersTest`, `restoredFoundersThatTheClusterDoesNotReachDoNotReviveThePast` and `restoredMachinesAskTheMembersThatTheyKnowBeforeTheyServe`.
`restoredMachinesThatTheClusterDoesNotReachDoNotReviveThePast` shows what is left, and is expected to fail. `foundersThatHaveGoneTheirOwnWayDoTheRealVotersNoHarm` shows that the real voters then keep their writes.

## Review

Another engineer read the fix and the argument, which holds. The note is written only once, so it is missing for good if that write fails, and then only the log warns.
A founder that started after the others had left [waited for ever](bug-restored-founder-left-behind.md), which is fixed.
