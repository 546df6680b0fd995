# The dashboard took another cluster's results for its own, and said "Live" while they stalled

Status: fixed.

## How it showed

Found by a tester of the clients, in a real browser. A cluster with windows of 5 s was replaced by one with windows of 1 s at the same address, while a page was open.
Two nodes were then paused. Results were over 20 s late, and the page said "Live" (P54).

## Cause

Unlike the other clients, the page did not name its cluster in its requests. It resumed its stream at whatever node had the address, and multiplied the new
window numbers by the old window length. So every result seemed to lie far in the future.

## Fix

The page keeps the header `Magpie-Cluster` of its first answer, and sends it with every later request. A node of another cluster refuses those.
The page then moves to another node of its own cluster. If there is none, it says that the connection is lost, and that a reload shows a cluster that has replaced it.
Nodes allow that header in requests from the page of another node.

The page could instead reload by itself. But if only one address had passed on, it would then show a stranger's results with no sign of the change.

## Cost

Someone who makes a cluster anew must reload its open pages. On a cluster without tokens, a request to another node than the page's own now takes a second round trip,
since the browser first asks whether it may send the header.

## Test

`DashboardIT.anotherClusterAtThePagesAddressIsShownOnlyAfterAReload` failed before the fix. In the tester's case the page now says "Disconnected", and after a reload it marks the stall as "Delayed".

## Review

A tester who did not write the fix read it, and replaced the cluster under an open page in a real browser. The page said "Disconnected" for the 90 s that it was watched. The reload, and the move to another node, were not tried.
