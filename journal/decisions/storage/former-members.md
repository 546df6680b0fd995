# A new segment counts only once its former members know of it

Status: in force. No entry counts in it until the members before it know of it.

## The problem

A writer could move to new machines without reaching the old ones. If the metadata then went back and the new ones were down, [the segment was lost](../../bugs/0.4/storage/second-line.md).
To make that rarer, takeovers [waited for machines that held nothing of the log](../../bugs/open/log-waits-for-non-members.md). The argument that nothing better exists had looked only at the takeover. The writer has a choice too.

## The decision

No entry counts in a new segment until all but one machine of the former members have synced its tail. A takeover on older metadata must hear those members anyway, and so meets the tail.
The wait for other machines is gone. Two edges needed more:

- **A log's first segment** has no former members. Its tail goes to all storage machines but one, which is whom a takeover without segments hears.
- **A writer may crash between recording a segment and delivering its tail.** The next segment's tail would go only to that segment's members, and the ones before would never hear.

| For the second edge | Outcome |
|---|---|
| Every takeover also tells the members of the last closed segment | An idle log would wait for two machines that it left long ago, one after the other. |
| Tell the former members first, so that a tail on a new member proves it | Members of both segments spoil the proof, and each roll-over would take two syncs in a row. |
| **The manifest names the nodes that are yet to be told** | Chosen. The writer clears the list afterwards, off the receipts' path, and a takeover that finds one finishes the delivery first. |

The list stays empty when the members do not change, so three machines never pay the further write.

## The price

**A log that loses two members at once now waits until one returns or is given up, even if its owner lives.** Before, the writer moved on. Among five machines that is 3 pairs in 10 with three copies, and 6 in 10 with four.
The writer gives up after ten seconds and names the members, and so does each takeover after it. Two slow members hold up the move for one of their syncs. The first receipts in a new segment wait for the old members' sync of the tail too,
which runs beside that of the new ones. That was not measured by itself.

A member that is given up is excused. If the metadata then goes back to before the `give-up`, and that member returns without the tail, it is one bad disk more.
