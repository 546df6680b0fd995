# The bridge counts records again once its offsets are gone

Status: open. Known from reading the code of 0.4.0. Who first saw it was not recorded.

A bridge that starts knows its place only from its group's offsets in Kafka. If those were lost or reset, or expired after a week without a bridge, it begins as a new group does. The records that it reads again count twice. [Beside a stale broker](bug-bridge-stale-topic-id.md#what-remains), it can read a deleted topic again in the same way.

No fix was tried. Magpie could keep each partition's last offset itself.

`BeginningTest.aNewBridgeDoesNotReadAgainAfterTheOffsetsWereLost` is expected to fail. That class has no cluster, so such a fix must give it one. No test has two brokers.
