# Erased founders that the cluster does not reach found another

Status: partly fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

All three founders have passed their seats on. They are erased, and started together with their first configurations, while the real voters are down or cut off, or after they were removed.
They found a new cluster without a word. A sender that knows only their addresses, and no cluster id yet, would save its events there.

## Cause

Three empty data folders and a list of three voters are exactly what a first start looks like. Only [a message from the real leader](../0.4/voters/erased-founders-refound.md) told them otherwise.

## Fix

A node whose seat passes on writes [a note beside its data folder](../../../docs/design/metadata.md#former-voters), which erasing that folder leaves alone. It then takes no seat, says why in `magpie status`, and joins the real cluster as soon as it reaches it.

## Why no fix is possible

What is left is that all three machines are installed anew with the first configurations, and hear from no real voter. They then have the same files, byte for byte, as at the cluster's first start, and hear the same, so they do the same.
A deliberate step for founding would not tell the runs apart either, since whoever repeats the first installation repeats that step. The new cluster has another id, so the real one, and every client that has met the real one, refuses it.
The argument is the same for any number of voters. It takes as many new machines as a first start does: three of three or four founders, and four of five or six.

## Cost

One small file outside the data folder. To found a new cluster with the same configuration on those machines, an operator must delete it too.

## Test

`FormerVotersTest.erasedFoundersThatTheClusterDoesNotReachFoundNoOther`. `foundersOnNewMachinesThatTheClusterDoesNotReachFoundNoOther` shows what is left, and is expected to fail.
`foundersThatHaveGoneTheirOwnWayDoTheRealVotersNoHarm` shows that the real voters then keep their id and their writes.

## Review

Another engineer read the fix and the argument, which holds, and looked for a note that could keep a rightful voter from its seat. A later handover outranks the note, so none was found.
