# Damage in an open segment was never looked for

Status: fixed.

Suspected by an outside test of storage, by reading.

## How it showed

On three real bookies, one byte of an entry in an open segment was changed on one disk. A minute later nothing had noticed, although so small a store is scrubbed every second.
The history's segment stays open for a day, so a second and a third disk had that long to lose the same entry. `magpie_storage_scrub_age_seconds` meanwhile said that all had been checked.

## Cause

The scrubber was given only the closed segments, since only those have a known end.

## Fix

It also reads the entries of open segments that this run has taken without a gap. Damage is reported to the bookie's guard, as if a reader had met it. The writer then rolls over, and repair fetches the closed segment.
An open segment from before a restart needs nothing: it already counts as short, and its writer leaves it.

An open copy can grow faster than the scrubber reads, and be closed short of what it holds. So a pass reads a copy only as far as it reached when the pass came to it.

## Cost

None in pace, since the open segments were always counted in the bytes that a pass must cover.

## Test

`DamagedCopiesTest.damageInAnOpenSegmentIsFoundAndRepaired`, which failed before, and `ScrubberTest.anOpenCopyThatGrowsFasterThanItIsReadHoldsUpNoOther`.

`DeletedLedgerTest` took a refused ledger as the sign that the store had started again. The scrubber can now cause that refusal first, so the test also waits for the new run.
