# A query blamed shards for windows that expired while it ran

Status: fixed. Found by an outside test of the answers, once in 484 queries.

A query first asks all groups for their oldest window. A group that trimmed its log after that was left out of those windows with the reason `shards`, which tells an operator of a fault.

The other groups' events of those windows are folded by then, and cannot be taken out. Calling the run `expired` with a list of shards would mislead programs that take such a run for missing whole.
So the query starts over, as a rollup does. A scan that does not find its entries first asks the owner again, since only that tells a trim from a loss.

That costs the work that was done, which is little, since the oldest windows are scanned first. A query that is overtaken four times in a row still names the shards, so that it ends.

`QueryScenariosTest.windowsThatExpireDuringAQueryAreListedAsExpiredToo` asks without a pause for 15 windows. It failed before.
