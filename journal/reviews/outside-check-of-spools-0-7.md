# An outside check of the spools of 0.7

Status: done. It found six regressions, which are [fixed](../bugs/0.7/clients/regressions-of-the-locks.md). Its six scripts were run again on the fixes, and none showed its bug.

A tester who had not written [the locks](../decisions/clients/spool-ownership.md) read the change, and tried to lose or double an event that was recorded three seconds before a kill. That succeeded only in Node: without free descriptors, in a bundle, and with sixteen busy workers. [A second check](#the-second-check) tried the fixes.

## What held

- Kills, closes and stops of 8 s, with three workers of each language on one spool, while a proxy cut the link or swallowed receipts. The path had over 200 bytes, and one Node worker's child was killed again and again. 76 processes recorded 315,647 events. Each count was exact, no file was left, and no close hung.
- The same with a worker of 0.6.0 in each language: 71 processes and 306,539 events.
- A stopped owner in other network, user and process namespaces kept its files, and after its kill they counted once.
- Python forked about 150 times while it spooled and drained, with and without gevent, and half of the children were killed. uWSGI with a master that records was exact too.
- An immutable spool for 25 s, and a frozen XFS for 35 s with a batch every 10 ms, with and without a kill.
- Java and Python recovered from four seconds without descriptors.

It did not judge dates, and did not try a stop of an hour, partial refusals, two clusters or a power cut.

## The changed tests

It found none deleted without a replacement, and most as strict or stricter. These were weaker:

| Test | Why | Now |
|---|---|---|
| A full disk can be drained, in Python and Node | The mocks let the lock be made. | `SpoolRulesIT.aDiskThatHasNoRoomForALockIsDrained` refuses it, in all three. |
| No file is left, in Python and Node | They saw no drafts, and no test saw a lock. | They see all but locks, and `SpoolRulesIT` wants an empty folder. |
| Java's kill at each step of a split | It spelt the drafts' names itself. | It takes them from the writer. |
| Java's disk that hangs | It polled for the files without a bound. | They must be free once the client has stopped. |
| Node's disk that hangs | No flush had to end. | One must, by its timeout. |

## Small finds and leads

Two of Java's warnings kept their placeholder, and a child JVM that was given its parent's properties would have taken dead locks for its own. Both are fixed, without a test.
When the disk freezes as an outage ends, Python and Node hold back events that have files until it is mended. That keeps them from counting twice, and the guide says so.
The leads that remain are among [the decision's limits](../decisions/clients/spool-ownership.md#limits-and-leads).

## The second check

Another tester tried the fixes at 6382fbd7, and found three bugs: a change of user ended the spool in [Python](../bugs/0.7/spools/python-setuid-ends-spool.md) and [Node](../bugs/0.7/spools/node-setuid-ends-spool.md), and [Node's survey was slow](../bugs/0.7/spools/node-fallback-loses-older-events.md) without its child. Nobody from outside has tried their fixes.

No event was lost or doubled when two workers of each language were killed again and again behind a proxy that cut the link or swallowed receipts, and their heirs on a disk without inodes. That covered 57 processes and 17,790 events older than three seconds, and no file or lock was left. With a slow link and 3,000 events a second for each worker, 56 processes and 531,600 events were exact too. Sixteen busy Node workers with their child lost nothing older than 2.2 s. Five scripts of the first check no longer showed their bugs.

Its leads, by reading: Java may keep its folder after a change of user too. On a full disk a worker is offered each name once, so a file that another renames back to `.new` before it dies may wait for a restart. It did not try partial refusals on a full disk, or a power cut.

| Test | As strict as in 0.6.0? |
|---|---|
| A full disk can be drained | Yes, together with `SpoolRulesIT`. None that it read renames a `.new` file in place and sends it. |
| No file is left, in Python, Node and the audit | Yes. The audit cannot see a leaked lock, though `SpoolRulesIT` can. |
| Java's kill at each step of a split | Nearly. It has the writer's names, but makes the steps itself. |
| Java's disk that hangs | Stricter. |
| Node's disk that hangs | Nearly. Its flush ends by a limit of 100 ms, where the old one had 60 s. |

It also saw that e61f57f7 loosened `SpoolRulesIT.theFirstGreetingCorrectsTheDatesOfSpooledEvents`, which had demanded a batch from memory beside one from the spool.
By reading, that demand was wrong. All 90 events have files before the greeting. By [rule 4](../../docs/design/spool.md#rules), a batch that has its file is left to the backlog if the disk takes over a second, so a right client on a busy machine may send all from the spool.
The test still demands each event once and with its right date, whichever way it went. It then no longer proved that the way from memory was taken. [It does again](review-of-replaced-tests-0-7.md#what-was-weaker).
