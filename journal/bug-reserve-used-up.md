# Seals and results can use up the reserve

Status: open.

## How it showed

Three nodes had disks of 12 MB, windows of 100 ms and the default retention. No events were taken any more, but seals and empty results went on at about 4 KB a window, until
the disks refused them too and results stopped. A restart with a shorter retention helped in one run and not in another. By arithmetic, a reserve of 2 GB lasts
two months at the default window, which is longer than results are kept. So it takes a small disk, short windows or a very long retention.

## Cause

Every window has a result, and it is kept for its retention. A disk that cannot hold that many must fill, so no fix can keep results coming. The fault is
that a shorter retention may then not help. A trim is made by a log's owner after a seal, and the seals have taken the room for both the takeover and that seal.

## Fix

None yet. Nothing is lost, and the cluster goes on once the disks are enlarged. These were thought through, and none was built:

- A lower floor for the first entries of a ledger. Writers that get no room give up and are replaced every ten seconds, so they would use that up too.
- Room that only a newly started process may use. A shorter retention counts only when every node has it, and by then the first two to restart have spent theirs. It would
  have to wait until the nodes agree.
- Sealing and publishing ever more rarely as the room shrinks, so that time served goes on and some room always remains. This looks right, but the failure detector would have to
  tell such an owner from one that is stuck.

## Cost

None so far.

## Test

`SpentReserveTest.sealsLeaveRoomForATakeover`, which is expected to fail.

## Review

Someone else weighed a trim without a writer, and room that is set free when the retention gets shorter, and built neither. Results expire only through a new entry of their log. And a log that is all one segment frees nothing until a whole new retention has been served, so no fixed amount of room is enough in every case.
