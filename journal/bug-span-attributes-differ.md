# An export counted twice through nodes with different `[otlp]` settings

Status: partly fixed.

## How it showed

It was found by going through every setting, and asking what one node's file could decide with it. Two nodes had different values of `source_attribute`.
One export was sent through each, as a retry is, and its span counted twice.

## Cause

Each node made events of the spans by its own file. A retry is recognised by its source and its events, and those then differed.

## Fix

Every node uses the attributes that most members with the role `ingest` have, and `status` names the nodes that differ.

What remains is a deliberate change. When the majority turns, an export that was saved just before and is sent again just after makes other events, and counts again.
Closing that needs a record of exports that does not depend on the attributes, although they decide which group gets the spans.

## Cost

A node's own `[otlp]` has no effect until most nodes have it.

## Test

`OddFileIT`. What remains is shown by `TracesTest.anExportKeepsItsNameWhenTheAttributesAreChanged`, which is expected to fail.

## Review

Someone else only read it, and found nothing beyond the open case.
