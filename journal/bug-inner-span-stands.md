# An inner span's latency and status stand for its request

Status: open. Found by a review of the known bugs.

## How it shows

If an export ends between two nested server spans, the inner one counts, and the outer one is ignored. The request counts once, but with the inner span's latency, status and names. So percentiles are a little too low, and no bound allows for it.
With exports of 512 spans that is one request for each export, and those that are under way. With an export for each span it is every nested request.

## Cause

An event goes into its window's summaries when it is logged. Neither the counter table nor the rank summary can take one out.

## Options

None of these was built.

| Option | Finding |
|---|---|
| Answer the export only when the outer span has come | An SDK sends its next export only after that answer. |
| Log a correction | It needs summaries that can delete, or a second reading of the window's log at the seal. |
| Count the outer span too, as doubtful | The bounds would hold, but `count` would double where ids prove one request. |
| Log the inner span as held, and count it just before its window's seal unless the outer one has come | It would work whenever both come within the grace. It would also end the doubts of a trace that is fanned out and cut. |

The last is the fix to try. It needs held events in the checkpoint, a new format, and a step before each kind of seal. That step must succeed even when storage or memory is full, since the span already got 200.
Once the window is published, no fix exists.

## Test

`TracesTest.theOuterSpanStandsForItsRequestThoughTheInnerOneCameFirst` is expected to fail.
