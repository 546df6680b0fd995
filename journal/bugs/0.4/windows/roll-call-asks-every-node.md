# In a large cluster, the roll call made a node talk to all others

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

In a simulated cluster of 256 nodes the busiest had 255 partners, where 96 are allowed. The fault was never released.

## Cause

[The roll call](stranded-senders-redated.md) asked every node directly. One sender without watermarks that has nothing to send is enough to begin one.

## Fix

A node asks at most four others, and each of those answers for a quarter of the rest. Each caller begins with the node after itself, so a node passes all questions on to the same few.
If a relay is dead, the next one takes its place. If it is silent, the call has found a fault already.

## Cost

A roll call in a cluster of 256 nodes takes four round trips.

## Test

`CrowdScenariosTest.theBusiestNodeIsHardlyBusierInAClusterOfFourTimesTheSize`.

## Review

Someone else let a node die among nine in the simulation, and found that [a dead relay can count as silent](../results/dead-relay-counts-as-silent.md). By reading, the simulated network still refuses the same requests as before, and only words the refusal differently.
