# One valid batch made its group begin 150 terms a minute

Status: fixed in 0.7. No batch can make an entry that the log refuses.

An outside test of the core sent 50,000 labelled events in 2,060,349 bytes. Every try got 503 for a minute, the group's other sender waited up to 21 s, and some results were partial.

## Cause

An owner encodes a labelled batch without a list against its own list. The batch repeated so many names of its own that the list's last ones got no number, and were spelt at each event. It doubled.
That happened when the entry was written, after the batch had been admitted by the size it came in. The log failed the writer, and the retry did the same to the next term.

Three more things counted for no entry's size: the growth of a batch in columns, the other batches of the entry once one had grown, and the regions that an entry names for its limits on slow events.

## Fix

The owner encodes a batch before it admits it, so whatever refuses the batch has not yet changed the group. One that would pass 2 MiB keeps its sender's bytes. An entry is closed before a batch that would not fit by its true size, and a batch that fits none gets 413.
An entry names at most 4,096 regions, and 0.8 MB are kept for them and their limits.

Keeping the sender's bytes whenever they are shorter was rejected. A batch with short names would then pass the list by, and its listed merchants would lose their exact counts.

## Cost

A batch in an older form that then gets 429 has been encoded for nothing. That was not timed. No stored form changed.

## Tests

`FullEntryScenariosTest` fails without the fix. `LargeBatchFuzzer` takes frames at every limit through an owner and back from its log, and `LargeBatchTest` runs 60 of them. With a heap of 256 MB and 10 s for each input, 1,299 such frames and 2.9 million small ones of `BatchFuzzer` raised no error. Batches of spans were not fuzzed at their limits.
The test's own script now gets 200, and the other sender waits at most 0.7 s.
