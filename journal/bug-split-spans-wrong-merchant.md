# Nested spans in separate exports can count for the resource's merchant

Status: open. Found by an outside test of the clients and connectors.

A resource names a fallback merchant, and an inner server span the real one. In one export, the request counts for the real one. In two, all of 50 requests counted for the fallback, as `certain`, in each of these cases:

- The inner span comes first, and only the outer one has a region. The inner one is rejected, as its exporter is told, and leaves only a link without its merchant.
- The outer span comes first, as after a retry. It counts at once, and no summary can give an event back.

## Options

None was built.

| Option | Finding |
|---|---|
| Hold an inner span that has one name, and drop it at the seal | It would fix the first case. It needs a new record, since an event must have both names. |
| Count the late inner span as doubtful | The fallback's `lower` would still be false. |
| Hold each span whose merchant is its resource's | It would fix the second case, but only up to a few hundred requests a second in a group. |

## Test

In `ExportTest`, `anInnerSpanWithoutARegionLendsItsMerchantToALaterExport` and `anInnerSpanLendsItsMerchantToAnEarlierExport` are expected to fail.
