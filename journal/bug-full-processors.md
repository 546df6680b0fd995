# On full processors live owners lost their logs

Status: partly fixed.

## How it showed

Three nodes, each on one processor that busy loops shared, took 13 to 18 logs from each other in two minutes. One result was partial with
every node up.

## Cause

A standby's patience followed only the delay with which it heard from anybody, so one prompt peer kept it at 400 ms. Machines that are full
stall at different moments.

## Fix

Patience now also follows the slowest recent reply of every other node, and the delay with which most of the panel answers. So a stall of
any machine, even one too short to cost a log, makes standbys bear longer ones of the others. The owner's own delays do not count, or a bad
link would excuse itself.

In one run of the original load, no log then moved and every result came within a second.

The first long stall still looks like a failure, and so do the stalls of one machine alone. What is left to try is more patience while the
processors are known to be full. A group whose new owner waits for the voters also still counts as missing after `partial_after`.

## Cost

For 12 s after any node has answered slowly, a failure of another is found after up to 1.6 s, not 400 ms.

## Test

`FailoverScenariosTest.machinesThatStallInTurnsLoseNoLog`. `OpenFailoverBugsTest.onFullProcessorsAnOwnerKeepsItsLogsThroughItsFirstStall` is
expected to fail.
