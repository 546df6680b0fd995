# During an upgrade, a nested pair counted twice if its outer span went through 0.4.0

Status: fixed. Found by an outside test of a half-upgraded cluster.

100 requests counted as 167 and 161, with a flag of doubt. Each inner span went through an upgraded node, and its outer span through one of 0.4.0.
[My own check](../../../superseded/pairing-by-proof.md#beside-040) had missed it, since its sources had fewer than 16 entries each.

0.4.0 gives a span no hash of its trace, so only its time leads to its partner. The search read the entries near that time if 0.4.0 had handled the logged span, but not if it had handled the new one. It now does in both cases.
While such nodes remain, each of their exports is compared with up to ten seconds of its source's spans, if that source has loose ones.

`NestingMarksTest.anOuterSpanThatTheLastReleaseHasReadFindsItsInnerOneAmongManyEntries` failed before.
