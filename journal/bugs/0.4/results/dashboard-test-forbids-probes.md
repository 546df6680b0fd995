# A test of the dashboard forbade the page to look for a late result

Status: fixed.

## How it showed

Found by a tester who was reviewing [another change to the same test](dashboard-test-races-election.md). On starved cores, `DashboardIT.anOperatorWatchesExploresAndSeesEveryOutage` failed in `followsTheStream` in two runs of three.

## Cause

The test was wrong. It shows that a live page needs no requests beside its stream, and so it allowed only the status while three windows passed.
But once a result is a second later than the grace, the page asks another node for it and may move its stream there, as docs/guide/dashboard.md promises.

## Fix

The test watches the same three windows, and judges each request as the page makes it. Beside the status it allows two: one for the very result that is late by then, and one new stream after that.

The first replacement, which the review below judged less strict, watched three more windows after any request. It is gone.

## Cost

None.

## Test

That one.

## Review

A second tester, who did not write the fix, read the first replacement and ran nothing. The old test was wrong, but the new one is less strict. It watches three more windows after any request, without checking that a result was late.
So a page that asked for a result or reopened its stream now and then for no reason would pass. To be as strict, the test would have to allow such a request only beside a late result.

A third tester, who did not write the change, only read the present test (`685d2d16`) and ran nothing. It is as strict as that of `5db7ae8c` for this page, apart from the documented search for a late result.
It watches the same three windows once, and its rule for lateness is the page's own, with the rig's window and grace. Two small gaps remain. A search that found nothing still permits one new stream at any later time. And only `fetch` is judged by lateness, though the page uses nothing else.
The tester found no new way for it to fail by chance. It still fails if the stream breaks or is silent for 12 s, and it could if the page moves twice after a stall of 30 s. The old test failed then too.
