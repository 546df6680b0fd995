# A node with a small heap refuses ranges that others answer

Status: open. An outside test of the answers noted it by reading. On real nodes, 100 regions and 174 windows were still answered.

`RangeMerger` folds its parts once they weigh 32 MiB, but a node allows a fold only 5% of its heap. With 512 MB, as a node with only the role `api` has, a heavier range gets 503 for good. The message names the cause, and the commands turn to another node.

Three fixes were weighed, and none was built:

| Option | Why not |
|---|---|
| Small nodes fold in smaller steps, as the history's writer does. | The bounds would hold, but a range would no longer be the same bytes from every node. |
| All nodes fold in steps that fit the smallest. | It widens everybody's bounds on long ranges, and must wait for a new format. |
| A small node passes the question to a larger one. | It keeps both promises, and is the one to build. It needs a new message, and memory for answers of up to 22 MB. |

`RangeMergerTest.aNodeWithOnlyTheRoleApiFoldsWhatOthersDo` is expected to fail.
