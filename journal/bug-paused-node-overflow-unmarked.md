# The window in which a paused node returns lacks what its client dropped, and is not marked

Status: open. Found by a check of the fixes to [`cut_short`](cut-short-by-one-rule.md).

A client knew only one node, and its buffer overflowed while that was paused for 44 s. After 3 of 4 pauses, the window of the node's return lacked 61 to 67%, without a mark.

The client's watermark passes over what it has dropped. Counts are compared only if the group itself had an outage. No fix was tried. A client could tell the cluster which times it has dropped.

It has no test.
