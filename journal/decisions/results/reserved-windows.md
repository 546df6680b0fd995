# The publisher reserves windows before it publishes them

Status: in force. The publisher reserves a minute of windows in the metadata. Results no longer go on for ever without voters.

## The problem

If an operator gives up the end of the results log, nobody knows which windows were published. The next publisher skipped those that had ended by the cluster's time.
If that time had gone back, [a window was published twice](../../bugs/0.4/voters/lost-results-and-time-set-back.md). A gap of at least one window hid the simplest case, and [called an open window lost](../../bugs/0.4/results/open-window-called-lost.md).

The journal had argued that no fix exists, because results must go on without the voters for ever, and because the voters can lose a record as they can lose the time. The second is wrong: the file `time` is unguarded, and the metadata is guarded.
The first was a choice between two promises. It is now settled the other way: a window never changes, and results may wait once the voters have had no quorum for about a minute.

## The options

Say that results may run L ahead of what the metadata records. A new publisher cannot tell a crash from a loss of the voters that was followed by L of results and then a crash. So it must skip L, whatever the design.

| L | Without voters, results go on for | After the log's end is given up, this much that has not ended is skipped | Verdict |
|---|---|---|---|
| Unlimited, as before | ever | nothing, and a window can be published twice | No. |
| 0: one write before each result | no time. An election takes 0.4 to 1.1 s, and every failure of the voters' leader near a window's end would add that | nothing | A prototype failed seven scenarios that demand results without voters. It puts ZooKeeper on the path of each result. |
| **60 to 65 s** | a minute | up to 65 s from the crash | Chosen. |

An operator rarely gives up two machines within a minute of their crash, so the skipped windows have nearly always ended by then, and were skipped before too.

## The design

One document holds the first window that is not reserved, and the publisher's epoch.

- The publisher appends a result only for a reserved window. It keeps every window reserved that ends within a minute, and no result waits for that write.
- The reach is a time and not a count of windows. So a window of an hour is not reserved until its last minute, and is not called lost before then.
- A new publisher first writes its epoch, so that a deposed one which still reaches the nodes that were given up can reserve no more. That write leaves the reach alone.
  If it extended the reach, each failed takeover would do so, and a log that had waited for an operator would always skip a further minute.
- What the last publisher reserved is valid for the next, so the first result after a takeover waits for no extension.
- If the log's end is lost, the new publisher goes on behind the reservation, or behind the windows that have ended if that is later.

The last clause looks needless, and the prototype dropped it, which gave results to the windows of the outage. We kept it. A `give-up` of two of three machines can also take the latest metadata, if the third had been away. The reservation is then old, and only the time protects the windows after it.

A cluster of 0.3 has no reservation. Its first new publisher takes every window up to the open one for reserved.

## What it costs

A takeover of the results log has one more read and one more write of the metadata before it fences. They were not measured alone. After that there is one write for each window, or every 5 s if windows are shorter.

A skipped window answers 410, and says that it may have been published. That is stated behaviour and no fix, for a window that had not ended.

## The tests

`GivenUpScenariosTest.noLostResultIsPublishedAgainThoughTheTimeHasGoneBack` and `BadDiskTest.noIndexIsSkippedThatTheEarlierWriterCannotHaveReached` were expected to fail, and pass unchanged.
`ReservationScenariosTest` has the minute without voters, the results of that minute with the time set back by 100 s, and a long window. `ReservationTest` has the deposed publisher.

Two scenarios needed results for over a minute without voters. `FailureScenariosTest.inABacklogOnlyTheUnreachableShardsAreMissing` took the voters away only so that no log could move, and now refuses claims instead.
`NoQuorumReadsTest.everyNodeReadsAResultThatItNoLongerHasInMemory` still passed, but for the wrong reason, since fewer results came than a node keeps. It now has shorter windows, and checks that enough came.
