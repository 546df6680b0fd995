# Nested spans in separate exports can count for the resource's merchant

Status: fixed in 0.6, which [judges each span alone](../../../decisions/spans/each-span-alone.md).

In 0.5.0 it was: partly fixed. Found by an outside test of the clients and connectors.

A resource names a fallback merchant, and an inner server span the real one. In one export, the request counts for the real one. In two, all of 50 requests counted for the fallback, as `certain`, in each of these cases:

- The inner span comes first, and only the outer one has a region. The inner one is rejected, as its exporter is told, and leaves only a link without its merchant.
- The outer span comes first, as after a retry. It counts at once, and no summary can give an event back.

## Fix

An outer span that is itself [held](inner-span-stands.md) now takes the names of a late inner one, as it would in one export. Its event is logged once more.

## What remains

The first case, and the second if the outer span is not held, as no root is. Only the last of these options was built.

| Option | Finding |
|---|---|
| Hold an inner span that has one name, and drop it at the seal | It would fix the first case. It needs a new record, since an event must have both names. |
| Count the late inner span as doubtful | The fallback's `lower` would still be false. |
| Hold each span whose merchant is its resource's | It fixed the second case, and made a new wrong answer. Of 4,000 plain requests, 2,081 filled the room, and the next nested pair without `flags` got its inner span's 7 ms for 9 ms. Long requests also became doubtful without cause. So it was dropped. |

A later outside test found a third case. Of three nested spans in separate exports, only the innermost names a merchant, and it comes last. The request counts for the resource's merchant, though the outermost is held.
`OwnerJudgement.ignore` lends only to the span's first partner, which is the middle one. That was left out, and its record does not name the held one. No fix was tried.

## Test

In `ExportTest`, `anInnerSpanLendsItsMerchantToAHeldOuterOneThatHasNone` failed before. `anInnerSpanWithoutARegionLendsItsMerchantToALaterExport`, `anInnerSpanLendsItsMerchantToAnEarlierExport` and `aLateInnerSpanLendsItsMerchantAcrossTwoLevels` are expected to fail.
