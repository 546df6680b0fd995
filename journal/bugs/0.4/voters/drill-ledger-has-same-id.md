# A drill's disk served its own entries under the cluster's ledger id

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

A node was given its disk from a restore drill after its bookie had started 64 times since the copy. It did not object, repair took the drill's ledger for a whole copy, and a reader got wrong bytes.

## Cause

A history lists 64 runs, and an older disk passes as merely old. The cluster and its copy counted their ledgers on from the same number, so different ledgers had the same id.

## Fix

When a storage node's process starts, it lets the counter jump by a random amount of up to 16 million. The two then use different ids, and the drill's ledgers are garbage to the cluster. Two ids can still meet by chance, if one cluster counts into a range that the other has used.

## Cost

Ledger ids are longer. The jumps end after about half a million starts, so that the ids last.

## Test

`RestoreTest.aDiskFromADrillThatIsTooOldToTellGivesNoWrongBytes`.

## Review

Someone else read it, and found that the longer ids [outgrow the names of files](../storage/tail-with-long-id.md). A drill's disk that is only some hundred runs behind is now [recognised](drill-ahead-by-many-runs.md) as well.
