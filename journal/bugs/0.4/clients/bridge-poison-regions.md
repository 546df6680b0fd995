# Records with odd region names stopped the Kafka bridge at every start

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

750 records with long regions of control characters made the bridge exit with "region names would take more than a megabyte together", at each start.

## Cause

The bridge found the refused region in the refusal's text, and ended if none was named.

## Fix

For any refusal of the field `region`, it withdraws the batch. If no region is named it halves the batch, until a part with a single region is refused. That part is set aside.

## Cost

Each such region costs up to a dozen withdrawals and commits, during which its partition waits.

## Test

`DeliveryTest.aRegionThatIsRefusedWithoutBeingNamedCostsOnlyItsOwnRecords`.

## Review

Only read. Halving ends, and a record is set aside only after a withdrawal has shown that it is not saved.
