# After `replace-voter`, new ports stranded a voter unless the files named the heir

Status: fixed. Found by an outside test of [the fix for drills](../voters/drill-takes-seat-by-old-file.md), which brought it in. No release had it.

A voter had been replaced, and the files went on listing the founders, as they may. All nodes got new ports in their files, and the first voter was restarted. It was not ready after 90 s.

That fix also demanded that the file name exactly today's voters. So the others took the restarted one for a drill.

We deleted that condition. A drill is kept out by the other two: the file has changed since the voter started, and the asker lists the same addresses.

`FormerVotersTest.suchARolloutAlsoWorksIfTheFilesStillListAReplacedVoter` failed before.
