# A line break in an ignored first column got a CSV file refused

Status: fixed. Found by an outside test of the clients and connectors.

A file began with a column `message`, and one quoted message had two lines. `fold` exited with 2 and blamed an unclosed quote, in 3 of 3 runs. It read the same text in the last column.

`StrayQuotes.holdsRows` suspected a field whose last line, with the fields after it, reads as an event. Before all the event's columns, those fields are the row's own event.

Such a field is now suspect only if it holds a second event, in its first line or a later one. The cost is that a stray quote there can swallow a line that is itself no valid event.

`EventCsvTest.anIgnoredFirstColumnMayHoldALineBreak` failed before. The case of two stray quotes in that column is still refused.
