# One bad link stops the exports that would have to cross it

Status: open.

Found by a tester of the fixes to the clients.

## How it showed

The link between two of three real nodes was cut both ways. Twelve sources sent through the node at one end, and tried again for 30 s. The four whose groups the other end owned got only 503, for exports and for batches in JSON alike (P60).
An export with all twelve sources, as a Collector sends it, was refused at both ends and saved by the third node. All nodes said that they were ready, so a load balancer would have kept them.

That happened in both runs, and with the earlier build 1011ca5a too. Without the cut, all was saved at once. Results stayed complete.

## Cause

`Courier` sends a piece to its group's owner only directly, and one bad link rightly moves no log. [An earlier fix](bug-bad-link-stops-all-exports.md) takes only the decision on the spans' attributes round such a link.
A sender that turns to another node gets through, but an exporter knows only one address.

## Fix

None has been tried. After a failed try, `Courier` could pass its message through a third node, as `AttributeDecider` does. The group recognises retries, so that would be safe.

## Cost

None.

## Test

`SpanAttributeScenariosTest.aNodeThatIsCutOffFromTheOwnerOfAnExportsGroupStillTakesIt` is expected to fail.
