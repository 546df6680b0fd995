# `402.0` and `402` were two values of a label

Status: fixed in 0.7. A whole number is one value, however it is written.

Outside tests with files from pandas, and with spans whose status was a double, found that `status=402` matched none of those events. A span's amount of 12.0 was left out.

## Cause

A number stood for the text that its writer had chosen.

## Fix

`Labels.textOfNumber` drops a zero fraction, for JSON, spans, Kafka and the Java client. A field of CSV has no type, and `2.0` may be a version, so it stays as it is. The reader warns once, also for `NA`, `NaN`, `NULL` and `\N`.
The default labels of spans also read the two newer names of the status of an RPC.

Left as it is: in a column of dollars, `13` counts and `12.50` is left out with a warning. A reader of a stream cannot know at the first row that a later one has cents.

## Cost

A version that is sent as the number 2.0 is now `2`.

## Tests

`JsonLabelsTest.aWholeNumberIsOneLabelHoweverItIsWritten`, `SpanLabelsTest.aWholeDoubleIsThatIntegerAndTheNewerStatusOfRpcIsRead`, `EventFormatTest` and `LabelFieldsTest.aValueThatAProgramMayHaveMadeUpIsKeptAndToldOfOnce`.
