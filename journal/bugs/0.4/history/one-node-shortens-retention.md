# One node's shorter retention deleted everybody's events

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

Three nodes kept events for ever, and a fourth joined whose file had a short `retention`. It trimmed every log that it came to own.
Replays answered 410, while `status` on the others still said "forever".

## Cause

A log's owner applied its own file. So did the publisher, for `results_retention`, and for `partial_after`, which decides whether a
window is partial for good.

## Fix

Each node publishes, in its member record, the settings that may change by a rolling restart (`SharedSettings`). For those three, the longest
among all members counts, also of members that are down. `status` shows the values in force, and names every such setting in which the nodes differ.

Refusing a node that differs would have made these settings unchangeable.

## Cost

The member record has a new field. A shorter value takes effect only when every member has it, so a node that is gone for good must be removed first.
One node with too long a retention makes all disks fill, which `status` explains.

## Test

`SettingsScenariosTest`, in the simulation.

## Review

Someone else read what happens when the member with the longest retention is restarted, removed or not yet known, and found no fault. But `grace`, `max_wait` and `region_limit` still acted from one node's file, so that one node could redate
events or admit too many regions, and its own retention still decided when its sessions expired. The longest `grace` and `max_wait` now count, and the `region_limit` of most nodes that take events. So one node with a long grace delays every result.
A group's table of sessions heeds a change at its next takeover. The tests are in `SettingsScenariosTest`, and `MetadataTest.oneNodesFileDoesNotDecideTheRegionLimit`.
