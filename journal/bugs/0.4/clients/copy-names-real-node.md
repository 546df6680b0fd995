# A copy of the cluster sent its clients to a real node

Status: fixed.

Found by one of those who fixed, reviewed or checked the code after commit d1b29dd. Unless this entry says which, that was not recorded.

## How it showed

Three nodes of four were copied and started at other addresses, while the fourth ran on. The copy's greeting named the real node's URL. That node has the same cluster id, so a Java client that turned to it would have saved the copy's events in the real cluster.
The Kafka bridge and the commands would even have taken that URL from the copy's status at any later time.

## Cause

The copy inherits the members' entries and their sessions, and a session lasts for six seconds after the copy's first election. A hint named a group's owner even if it was absent. The bridge and the commands took every member from the status, up or not.

## Fix

A node doubts each URL that was in its view when it joined. It names one only after that node has answered a request which is served to members alone, or has been present for three times as long as a session lasts.
A hint names only a node that is present. The bridge and the commands take only nodes that are up, which in the status already means such an answer.

We considered a new cluster id for a copy. But a cluster whose machines all get new addresses looks the same, and must keep its id.

## Cost

One request to each other ingest node at a start. Above 32 members a node asks only four, and names no other older node for its first 18 s.
A bridge that starts while a node is down does not turn to that node later, unless it was given its URL.

## Test

`CopyOfTheClusterIT.itNamesNoRealNodeToItsClients`, `FellowsTest`, and `ClusterApiTest.aSenderFindsOtherNodesThatTakeEvents`.

## Review

Another engineer found that above 32 members a node at first asked nobody, and so named only itself for 18 s. A Java client keeps only the nodes of its last greeting and those that it was given, so it could be left with one (P76).
Such a node now asks four others. The rest was only read.
