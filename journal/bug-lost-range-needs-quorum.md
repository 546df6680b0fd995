# Without a quorum of voters, a range that includes a lost window gets 503

Status: open.

## How it showed

Found by a tester of [the fix that caused it](bug-returned-windows-stay-lost.md), on real nodes. The members of the results log were given up, and results went on. A node gave a rollup of 42 windows, which called 18 of them `lost` and had the figures of the others.
Then the only voter was killed, while storage stayed up. In two runs of two, that node answered the same question with 503, mostly after five seconds, although a node without a quorum should serve what it can reach (P43).
Ranges without lost windows were still served. So was this one in a run without the loss, and in a run on the commit before that fix. Nothing was lost or wrong.

## Cause

Since that fix, each request for such a range checks that its lost windows still are. When a read fails, `LedgerLogStore.read` fetches the latest manifest and tries once more, in case the segment has moved. It does so for a loss too.
Without a quorum that fails, and its error takes the place of the loss. For the same reason, a lost window's own result gets 503 instead of 410.

## Fix

None has been tried, since the bug was found just before the release. Until the quorum is back, ask for a range that begins after the loss.

To report the first read's loss when the manifest cannot be fetched may be enough. But an old manifest may not name the nodes that have the entries again, so a node could then call a window lost which another has already shown.

## Test

`DamagedCopiesTest.aKnownLossIsReportedWithoutAQuorumOfVoters` shows the cause in the log store, and is expected to fail.
