# A stranded worker with a shared name was excused after a spike, or during an upgrade

Status: partly fixed. See [what remains](#what-remains).

Found on real nodes, by an outside test of [the second build of the rule](cut-short-by-one-rule.md#the-second-build).

## How it showed

After one busy second, six windows lacked 20% unmarked. In a rolling upgrade, six lacked up to half.

## Cause

One window with the usual count earned the allowance for chance. And a usual count was learnt only out of doubt, which an upgrade never was.

## Fix

Only spans get that allowance. Until a shared name has had two clear windows, its largest count in doubt is its usual one.

## Cost

Sessions that share a name mark more windows in doubt.

## Test

`RosterTest.aStrandedWorkerOwesAfterASpikeAndThoughNoWindowWasClear` failed before.
The tester's case then no longer showed the bug on real nodes, in one run.

## What remains

Exporters that share a name are still excused after a spike, for up to five times the square root of their usual count. That is a quarter of 400 spans.
No fix has been tried. `RosterTest.aStrandedExporterOwesAfterASpike` is expected to fail. A spike also still hides the lack in its own window, which that test does not show.
