# `status` showed no short segments while nodes gave up the role storage

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

The role `storage` was taken from three nodes by the documented rolling restart. After each, `status` was ready with no short segments.
After the third, old results and events could not be read.

## Cause

Each node counted only the copies that it lacked itself, and a node without the role counted nothing. The others waited for
`replace_after` before they rebuilt anything.

## Fix

A storage node now also counts those of its segments that fewer than three machines serve. A member that runs without the role is replaced at once, so the
rolling restart simply moves the data. A node that stops being a storage node no longer keeps its last answer to a probe, which had let a writer go on counting it.

`give-up` and the end of a damaged disk's repair still ask only about the node's own copies.

## Cost

While a storage node is down, the other members of its segments show short segments too, and `MagpieRepairStuck` fires if nothing can replace it.

## Test

`ReplicasTest.aMemberThatDropsTheRoleStorageIsReplacedAtOnce`.

## Review

Someone else only read it, and found no fault.
