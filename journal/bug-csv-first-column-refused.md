# A line break in an ignored first column gets a CSV file refused

Status: open. Found by an outside test of the clients and connectors.

A file began with a column `message`, and one quoted message had two lines. `fold` exited with 2 and blamed an unclosed quote, in 3 of 3 runs. It read the same text in the last column.

`StrayQuotes.holdsRows` suspects a field whose last line, with the fields after it, reads as an event. After the first column those fields are the row's own event.

No fix was tried. The check could demand two events.

`EventCsvTest.anIgnoredFirstColumnMayHoldALineBreak` is expected to fail.
