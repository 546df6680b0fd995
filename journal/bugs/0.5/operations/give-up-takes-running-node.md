# `give-up` accepted a node that was running

Status: fixed.

Found by an outside test of the operator's tools. The second case was [known](../../0.4/storage/node-let-go-too-early.md#cost).

## How it showed

- Two of five nodes were missed in the upgrade from 0.3.0, and went on giving receipts. `status` waited for them, and `give-up` accepted both. Of the events with receipts, 875 of 1,117 and 867 of 2,477 were lost in two runs, although all disks were intact.
- Only the link between n1 and n3 was cut. n2 refused to give up n3, and n1 accepted. Nothing was lost.

## Cause

The node that was asked put one question to the other, and took every failure for proof that it was gone. That included a second of silence, and the answer "speaks only format 8".

## Fix

A node counts as gone only if all three hold:

1. It does not answer that it lacks the format or the request.
2. No other member or voter gets any answer from it. All are asked at once, with the new request `node.second-opinion`.
3. It has no session with the voters. The command waits up to 15 s for one to end.

The request names the address. If each node used its own, the real nodes would stop a restore drill from giving up the voter that it leaves out.
A node of 0.4.0 refuses the request, and so counts as silent. That is harmless, so it is sent in format 9 too, where the session is then the only second opinion.

## Cost

Giving up a node that has just died takes until its session ends, about six seconds. A silent third node adds two. The command now waits 30 s for the answer.
A node that is cut off from all that can be reached looks like a dead one, and is still accepted. `status` still does not say that a node which it waits for runs 0.3.0, but the refusal does.

## Test

Three cases of `RunningNodeGiveUpTest` fail without the fix. Both scripts that showed the bug now end in a refusal, with no event lost.
`EarlyDepartureIT` has the node that only the voters' sessions show. It fails without the fix too.
