# A leaver could go while the only other voter had its writes only in memory

Status: fixed. Found by CI on a crowded machine, where `FormerVotersTest.aHandoverWhoseLeaverRunsOnLeavesNoSeatEmpty` failed.

## How it showed

A handover was under way, one voter had been given up, and another lagged. After a minute the laggard still needed "a voter that has the last writes", the heir had no database, and the leaver had left. Nothing was lost.

## Cause

The leaver led, and sent the laggard its tree. A voter believes an heir once the handover is in its own database, and that was so as soon as the tree was in memory. It then told the leaver, which left within a tenth of a second.
If the connection ended before the laggard had saved the tree, ZooKeeper dropped it. The laggard still counted on the heir, so the leaver did not return.

## Fix

While a voter catches up, it reports the seats that its database had before. It reports the new ones once it has entered the leader's epoch, and so has all on disk.

## Cost

None that was seen. A handover counts a few syncs later.

## Test

The failed run left no log. We made the laggard wait 1.5 s after it had read the tree, and then lose its connection. The test then failed with the same three answers as in CI, and passed with the fix.
`DatabaseTest.aHandoverFromTheLeaverIsNotRecordedBeforeTheVoterHasCaughtUp` keeps the rule. It was not tried on real processes.
