# A stranded worker with a shared name was excused after a spike, or during an upgrade

Status: fixed in 0.6, where [`cut_short` follows from facts](../../../decisions/windows/cut-short-from-facts.md).

In 0.5.0 it was: partly fixed. See [what remains](#what-remains).

Found on real nodes, by an outside test of [the second build of the rule](../../../superseded/cut-short-by-one-rule.md#the-second-build).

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

## Exporters

Exporters that share a name were still excused after a spike. Now only spans without a source get the allowance, since only they reach a group by chance.
`RosterTest.aStrandedExporterOwesAfterASpike` failed before. This case was not run on real nodes.
With that change alone, 5 of 20 simulated runs with dense exporters had false marks, since [a lone exporter passed for several](../../0.5/ingest/retries-pass-for-shared-name.md).

## What remains

Spans without a source are still excused after one window with their usual count, for up to five times its square root. That is a quarter of 400 spans.
Without the allowance they [marked every window while an unused node was down](../../terms/whole-windows-still-marked.md). `RosterTest.aStrandedExporterWithoutASourceOwesAfterASpike` is expected to fail.

For any shared name, a spike also hides the lack in its own window, since only the sum is judged. No test shows that.
