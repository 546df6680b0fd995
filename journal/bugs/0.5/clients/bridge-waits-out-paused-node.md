# One paused node stalled the bridge for ten seconds

Status: fixed. Found by an outside test of the connectors.

When the node that the bridge used was paused, 89% and 37% of a window were redated in two tries. The bridge allowed a node the ten seconds of silence that suit a reader.

A batch's first try now gets 1.5 s, and each further one twice as much. So a batch that a busy node holds for longer is sent again, which the cluster takes for a retry.

`DeliveryTest.aBatchLeavesAPausedNodeSoonerThanAReaderWould` failed before. The first case had no script, and was not run again.
