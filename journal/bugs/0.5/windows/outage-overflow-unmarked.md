# Windows whose events a client had dropped in an outage passed for whole

Status: fixed.

Found by an outside test of the core, on real nodes.

## How it showed

All nodes were down for 60 s, and a client's buffer held 25 s. Four windows had 500 of their 80,500 events, were not `cut_short`, and reported a silent region. 0.4.0 had marked them.

## Cause

The client's watermarks pass over what it has dropped, and [the new rule](../../../superseded/cut-short-by-one-rule.md) took a watermark for proof that nothing is owed.

## Fix

In a window that met an outage of over 3 s, a group holds its count against the least that its steady senders have lately sent. A lack counts if it is over a tenth, and over five standard deviations.

We did not look for holes in time, since one batch can have events from both sides of the hole. A field in which clients tell their drops would be exact, but exporters and plain HTTP senders would not send it.

## Cost

A true fall of over a tenth during an outage is marked too. A drop of less than a tenth of a group's events is not marked; the client still counts it.

## Test

`CutShortScenariosTest.theWindowsOfAnOutageAreMarkedIfASenderComesBackWithoutItsEvents` failed before.
The tester's script then no longer showed the bug on real nodes, in one run.
