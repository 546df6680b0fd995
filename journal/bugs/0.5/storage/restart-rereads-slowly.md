# A restarted node reread its store at only 64 MiB a second

Status: fixed. Found by an outside test of the storage of 0.4.0.

## How it showed

After a clean restart, a node that lacked nothing had `short_segments` for 12 s with 0.6 GB, 36 s with 1.9 GB, 96 s with 6.1 GB and 103 s with 6.5 GB. The goal is 90 s. Meanwhile `/-/safe-to-stop` gave 503.

## Cause

A new run knows none of its copies to be whole, so `OwnCopies` reads every entry. Those local reads counted against repair's fixed 64 MiB a second, which is meant for copying. The disk mostly idled.

## Fix

A check is now charged by the time that it took, if that is less. So a fast disk is read as one reader would read it, and a slow or busy one no more slowly than before.
With no limit, six readers would compete with the journal and the takeovers, on every node at once after a crash of all.

## What remains

The time still grows with the store, at the disk's speed. A note of what was whole before the stop would spare the reading, but an old or damaged disk would have that note too.

## Cost

For a while after a start, about one core, and one reader's share of the disk.

## Test

`RereadTest` has 10 GB on a disk that answers at once. It was not whole after a minute before, and now takes a few seconds.
In the tester's case, a real node with 6.5 GB was whole after 29 s, on cores that it shared with other tests.
