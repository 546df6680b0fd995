# What an upgrade can promise

Each change of format had kept its reader for the old one, so I expected to write that a new build opens old data. I tried it first:
three nodes of v0.1.0, some load, a stop, and a start of the new build.

It did not start. The stored counter of ledger ids had gained a map, which old data lacks, and storage failed on that null again and again. With the map
defaulted, the old results came back with the same bytes, all 179,996 events from before and after verified, and the old Java client could still send.

A rolling upgrade would need every writer to hold new formats back until all nodes can read them. Nothing does that yet, so
[the documents](../docs/operations.md#upgrading) ask for a stop of all nodes. A mixed cluster was not tried, and no test builds the old version: that is how this was missed.
