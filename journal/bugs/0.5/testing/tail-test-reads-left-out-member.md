# A test of the manifest's tail could wait for a member that was left out

Status: fixed. The fault was the test's.

A developer saw `ManifestTailTest.nothingIsAcknowledgedBeforeTheMembersKnowThatTheSegmentIsListed` time out once on a crowded machine.

It takes a log over at once, and then waits for entries on node a. If a has not answered its first probe by then, the segment leaves it out. The test holds the tail back, so the writer cannot roll over either.
Cutting a off during the takeover gave the same timeout, at the same line.

The test now waits until all three are up before it begins. Its checks are unchanged.
