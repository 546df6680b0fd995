# Without a quorum of voters, a range that includes a lost window gets 503

Status: open.

## How it showed

Found by a tester of [the fix that caused it](../0.4/failover/returned-windows-stay-lost.md), on real nodes. The members of the results log were given up, and results went on. A node gave a rollup of 42 windows, which called 18 of them `lost` and had the figures of the others.
Then the only voter was killed, while storage stayed up. In two runs of two, that node answered the same question with 503, mostly after five seconds, although a node without a quorum should serve what it can reach (P43).
Ranges without lost windows were still served. So was this one in a run without the loss, and in a run on the commit before that fix. Nothing was lost or wrong.

## Cause

Since that fix, each request for such a range checks that its lost windows still are. When a read fails, `LedgerLogStore.read` fetches the latest manifest and tries once more, in case the segment has moved. It does so for a loss too.
Without a quorum that fails, and its error takes the place of the loss. For the same reason, a lost window's own result gets 503 instead of 410.

## Fix

None, since two promises conflict here. Until the quorum is back, ask for a range that begins after the loss.

The node could report its first read's loss when it cannot fetch the manifest. But take two runs, in both of which it is cut off from the voters, together with a member that has tombstones. In the first, nothing else happens.
In the second, a member that was given up returns on the other side, and a node there shows the window again. The node that is cut off sees the same in both. To say "lost" is right in the first, and denies a shown result in the second (P42).

A true answer ranks above an answer without a quorum (P43), so it says 503. The two could both be kept only if a lost window never came back, and that would throw data away.

## Test

`DamagedCopiesTest.aKnownLossIsReportedWithoutAQuorumOfVoters` shows the cause in the log store, and is expected to fail.
