# With a spool, Python and Node dated events by a wrong clock

Status: fixed in 0.7. The next greeting corrects the dates of spooled events.

An outside test started clients on a clock that was 10 s fast, four seconds before a node greeted. Over a quarter of the events counted in the next window, and their own passed as complete.

## Cause

Writing a batch fixed its dates, and the greeting corrected only what was still in the buffer.

## Fix

A batch and its file keep both of the host's clocks for each event. Before it is numbered, it is dated as if it had waited in the buffer, and its file is replaced if that moves a date by over 100 ms.
An offset in the file's name was the other option. It cannot spare events with their own times, or follow a suspend within the batch.

## Cost

A corrected file takes five more syncs. A process that ends before any greeting leaves the host's dates, where without a spool it would leave nothing.

## Tests

`SpoolRulesIT.theFirstGreetingCorrectsTheDatesOfSpooledEvents`.
