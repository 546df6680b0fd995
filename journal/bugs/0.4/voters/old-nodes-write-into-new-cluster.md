# Running nodes of an earlier release write into a new cluster's metadata

Status: fixed.

## How it showed

It was a [suspicion](../../../reviews/suspicions.md), and one run bore it out. Of five nodes of 0.2.0, the three voters were killed, and three nodes of 0.3.0 founded a cluster at their addresses. The two others ran on.

They found the new voters, and each wrote its presence, saw that it was no member, and exited, within a fraction of a second. That was long enough. One of their logs wanted a new segment, so it created the
counter of ledgers, in the shape of 0.2. The new cluster's storage could not read that counter, and did not start. Forty seconds later every log still waited, and nothing would have mended it.
No manifest was written in this run, but the counter is the step before that.

## Cause

A node of 0.2 reads the charter only when it starts. One of 0.3.0 reads it again for each new session, but a session can outlive a restart of the voters, and so an upgrade. The voters took any session's writes.

## Fix

A node now marks its ZooKeeper session, with a fixed `digest` login, and the voters' leader refuses every write below `/magpie` from a session without that mark (`WriteAccess`).
Reads still work, so an old node that starts reads the charter and exits with the reason. One that was running stays up, writes nothing, and logs `NOAUTH`.

| Other way | Why not |
|---|---|
| Another root for new clusters | An upgraded cluster cannot move, since its epochs are the versions of its entries. Both roots would stay for good. |
| ZooKeeper's own ACLs | Every existing entry would need a write of its own during the upgrade, and would be open until then. |
| `enforce.auth` | It refuses reads too, so an old node would never learn why. |
| Deleting the folder of presence in the upgrade's transaction | That stops a node that starts, but not the other threads of one that runs. |

None of those was built.

## Cost

One more packet for each connection to a voter. Tools that write to the voters by hand need `addauth digest magpie:since-format-9`. The mark is no secret, and no defence against an attacker.

## Test

`UpgradeFromFormat8Test.aNodeOfAnEarlierReleaseCanReadTheCharterButWriteNothing`. The run above was repeated with the fix: the new cluster was ready, and no entry of its metadata named either old node.
