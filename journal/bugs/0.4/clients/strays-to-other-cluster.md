# Clients moved to another cluster, and counted their events as saved

Status: fixed.

Found by the checks from outside of commit d1b29dd.

## How it showed

A node was removed, and a node of a second cluster got its address. When other nodes restarted, some clients turned to that address and stayed there. They reported every event as saved,
but their own cluster's results lacked those events.

## Cause

A client keeps the addresses that it has learnt, and nothing that a node said told it which cluster the node was in. The Kafka bridge and the commands had the same gap over HTTP.

## Fix

The greeting of the binary protocol ends with the cluster's id. The client remembers the id of its first greeting, and treats a node with any other like one that is down (`Route.greeted`).
It sends no batch before a greeting, so the stranger gets none.

Over HTTP, answers name the cluster in the header `Magpie-Cluster`. `ClusterPin` remembers the first id and sends it with every later request, and `Router` refuses a request for another cluster before it does anything.
At first that check came after the token's, so a secured stranger's 401 would have ended a bridge; it now comes first. The first fix also missed the streams that `top` and `verify` follow, which now share their command's pin,
and `magpie load`, which handed its clients the addresses of nodes that were down as if the user had given them.

The id holds for the given URLs too, since those addresses can be reused just as well. Two cases cannot be helped from the node's side. The client of 0.2 is still served, but it [does not read the id](old-client-strays.md), so it is now told no addresses.
And a process that is started with a URL of the wrong cluster has no way to know that.

## Cost

A running client or bridge no longer follows when its cluster is replaced by a new one at the same addresses. It keeps its events, logs a warning, and must be restarted.

## Test

`SenderTest.anAddressThatHasPassedToAnotherClusterGetsNoEvents`, `ClusterApiTest.aLearntAddressThatHasPassedToAnotherClusterIsNotBelieved` and `HttpTest.aRequestForAnotherClusterIsRefusedAndSavesNothing`.
The later parts have `SecuredApiTest.aRequestForAnotherClusterIsSentOnAndNotBlamedForItsToken`, `ClusterApiTest.aFeedOfResultsTakesNoneFromAnotherCluster` and `TargetTest`.

## Review

Someone who did not write the fix read it, and found nothing beyond the two cases above. The real client of 0.2 was built and sent 15,000 events while its node was killed: it moved on, and each event was in the replay once.
