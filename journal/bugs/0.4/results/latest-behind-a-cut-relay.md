# `latest` could take over three seconds behind a relay that was cut off

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A change to the publisher gave `CrowdScenariosTest.whenEveryNodeIsReadFewAskThePublisherAndNoneIsBehind` another story. With half of 200
nodes cut off from the publisher, one that could reach it had no answer after three seconds.

## Cause

By reading: when its relay failed, a node tried a helper before the publisher. If that was cut off too, a round took 1.6 s, and a caller who
arrives during a round waits for the next as well.

## Fix

After its relay, a node now asks the publisher itself, and only then a helper.

## Cost

When a relay fails, its 16 children ask the publisher directly.

## Test

The scenario above, which failed without this.

## Review

A second engineer only read the fix. It changes whom a node asks first, and every way still ends at the publisher's proof.
