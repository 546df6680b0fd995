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

At first it asked them strictly in turn, and waited 12.5 s for each, which was also the time for all together. So one silent node that was still a member kept the others from being asked. That was found by reading.
Now the next is asked as well after 2 s, and the node that answered last is asked first. A question that takes longer than that is so worked on by up to three nodes.

## Cost

A new message, which is sent only in format 10. The work up to the refusal is done twice. An answer that is passed back may take 5% of the heap, and 8 MB in any case, as a report may.
Beyond that, or if no larger node is up, the answer is still 503.

## Test

`RangeMergerTest.aNodeWithOnlyTheRoleApiAnswersWhatOthersDo` gets the refusal from a lone node, and then the same bytes as from a larger one.
`BorrowedMemoryTest.aLargerNodeAnswersMeanwhileThoughTheFirstIsSilent` shows the silent node.
The first test replaces a test that asked the merger alone, and was expected to fail.
