# A review of the columns, the dictionary and the quick parsers

Status: a review. A valid batch that was refused, and two smaller faults.

Someone who wrote none of them had twelve minutes.

| Found | What was done |
|---|---|
| A valid batch in columns was refused as malformed if its head was long and its events took under a byte each. The client would have dropped such a batch of one region. | Fixed; `BatchTest.columnsMayBeShorterThanTheirHead`. |
| The link to a node's own bookie did not ask whether the machine was resumed, as both ends of a socket do. No harm was shown. | Fixed, without a test. |
| One step of a replay can take about 9 MB where it took 3, since a batch with one long name grows eightfold as rows. That is an estimate. | Left. It is bounded. |

It found no fault in these runs: digests equal to those of 0.3.0 on 3,000 random batches; 357,000 mutated batches; 2.1 million mutated JSON bodies, of which the quick parser took 151,485; and 17,221 small CSV files, by both parsers.
It only read the dictionary's behaviour after trims and takeovers, and the lifetimes of the bookie's buffers. Whether the owner and a replay count mutated batches alike was not tested.
