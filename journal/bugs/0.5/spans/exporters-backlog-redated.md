# After an outage, windows closed while exporters' backlogs were still arriving

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

All nodes were down for 90 s. Three exporters caught up within 19 s, but 136,200 of 198,000 spans were redated. The windows were marked.

## Cause

Only a punctual sender's late events prolong a wait, and only a session could be punctual.

## Fix

The roster says whether an exporter is: it becomes so in a clear window that it keeps up with, and ceases when most of a batch's time lies in a closed one.

## Cost

Results wait for such a backlog. Until an upgrade is finalized, checkpoints lack the roster, so a new owner knows no exporter as punctual.

## Test

`ExportScenariosTest.theBacklogOfAPunctualExporterCountsInItsOwnWindows` fails without the fix.
The tester's script then no longer showed the bug on real nodes, in one run.
