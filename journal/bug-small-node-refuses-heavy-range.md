# A node with a small heap refuses ranges that others answer

Status: partly fixed. An outside test of the answers noted it by reading. On real nodes, 100 regions and 174 windows were still answered.

`RangeMerger` folds its parts once they weigh 32 MiB, but a node allows a fold only 5% of its heap. With 512 MB, as a node with only the role `api` has, a heavier range got 503 for good.

Three fixes were weighed:

| Option | Why not |
|---|---|
| Small nodes fold in smaller steps, as the history's writer does. | The bounds would hold, but a range would no longer be the same bytes from every node. |
| All nodes fold in steps that fit the smallest. | It widens everybody's bounds on long ranges, and must wait for a new format. |
| A small node passes the question to a larger one. | Chosen, since it keeps both promises. |

`LargerNodes` asks up to three other nodes, one question at a time, and fetches the answer in slices. A summary that is too large is no longer read again for 2.5 s first.

## Cost

A new message, which is sent only in format 10. The work up to the refusal is done twice. An answer that is passed back may take 5% of the heap, and 8 MB in any case, as a report may.
Beyond that, or if no larger node is up, the answer is still 503.

## Test

`RangeMergerTest.aNodeWithOnlyTheRoleApiAnswersWhatOthersDo` gets the refusal from a lone node, and then the same bytes as from a larger one.
It replaces a test that asked the merger alone, and was expected to fail.
