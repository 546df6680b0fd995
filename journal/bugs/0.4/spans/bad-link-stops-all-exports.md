# One bad link stopped all of a node's exports

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

It was found by reading, and the test then showed it. The link between one node and the owner of group 0 was cut. That node answered an export with 503, although it owned the export's group itself (P60).
It would have gone on so for as long as the link was down, unless exports through some other node had the schedule extended.

## Cause

[The spans' attributes are decided in the log of group 0](span-attributes-differ.md), and a node asked that group's owner only directly. One bad link rightly moves no log, and an exporter usually knows only one node.

## Fix

Every second try goes through a third node, which passes the request on once.

## Cost

The nodes have a new request, `Relay`. Over a silent link, the first export after a pause waits two seconds for the direct try.

## Test

`SpanAttributeScenariosTest.aNodeThatIsCutOffFromTheDecidingGroupAloneStillTakesExports` got 503 before the fix. The link was cut only in the simulation.

## Review

Someone else cut a second link in the simulation, and found that [only the first relay is ever asked](two-bad-links-stop-exports.md). The older tests of `SpanAttributeScenariosTest` send the same exports as before and assert the same, by reading.
