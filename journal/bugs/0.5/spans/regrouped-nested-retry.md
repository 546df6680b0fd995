# A retry of nested spans counted twice

Status: fixed. Found by outside tests of OpenTelemetry and of the upgrade, in three shapes.

| The retry | Counted | Cause | Fix |
|---|--:|---|---|
| Is cut between the two spans after 100 s, without a source or with a clock far ahead | 40 for 20 | Only the outer span's marks guarded the inner one, and on the heap they lasted a minute. | [All marks stay in the log](../../../superseded/pairing-by-proof.md) for six minutes. |
| Has another inner span, which lends the outer one another merchant | 40 for 20 | The borrowed name is part of the fingerprint. | A span that borrows also seeks the mark of its own id. |
| Crosses the upgrade from 0.3.0, and only the inner span has a merchant | 200 for 100 | 0.3.0 saved the inner span, and 0.4.0 the outer. | A span that borrows also seeks its lender's fingerprint. |

All three scripts now count each request once. A known span's retry also logs the marks of any spans below it that its first try lacked.

| Weighed, not built | Why not |
|---|---|
| Log the fingerprint of each span that is ignored within an export | Without a source, that halves the nested requests that fit the heap. |
| Leave borrowed names out of the fingerprint | 0.4.0 would no longer know such a retry, while it runs beside this build. |

## Cost

Two more hashes for a span that borrows. A log with spans that have no source is now always kept for six minutes.

## Test

In `RequestTreesTest` a retry counted in 216 of 2,400 seeds before. `TracesTest.anOuterSpanCountsOnceWhicheverInnerSpanLendsItAMerchant` and `aRequestThatWasSavedAsItsInnerSpanIsKnownAfterTheUpgrade` failed too.
