# A node on a flapping link was given logs back

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

One node's links went off and on for 22 s. It lost its logs, was offered some again after 15 s, and lost those too.

## Cause

Probation ended on trials of the processor alone.

## Fix

Each trial now also needs the node to have stayed in touch with the cluster since the last one. A node on probation sends heartbeats to its
witnesses even if it stands by for no log.

## Cost

After a fault of its links, a node gets its share no sooner than nine seconds after the last break.

## Test

`FailoverScenariosTest.aNodeOnAFlappingLinkGetsNoLogBackUntilTheLinkIsSteady`.

## Review

A second engineer only read the fix. A link that is steady for longer than the probation still gets logs back, and each relapse doubles the probation, up to three times.
