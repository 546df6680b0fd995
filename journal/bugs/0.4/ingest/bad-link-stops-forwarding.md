# One bad link stops the exports that would have to cross it

Status: fixed.

Found by a tester of the fixes to the clients.

## How it showed

The link between two of three real nodes was cut both ways. Twelve sources sent through the node at one end, and tried again for 30 s. The four whose groups the other end owned got only 503, for exports and for batches in JSON alike (P60).
An export with all twelve sources, as a Collector sends it, was refused at both ends and saved by the third node. All nodes said that they were ready, so a load balancer would have kept them.

That happened in both runs, and with the earlier build 1011ca5a too. Without the cut, all was saved at once. Results stayed complete.

## Cause

`Courier` sent a piece to its group's owner only directly, and one bad link rightly moves no log. [An earlier fix](../spans/bad-link-stops-all-exports.md) took only the decision on the spans' attributes round such a link.
A sender that turns to another node gets through, but an exporter knows only one address.

## Fix

`OwnerRoutes` now carries all that a batch needs from an owner: its pieces, and the questions whether it is too large and whether it is saved. When an owner gives no answer, the node sends small probes to it, directly and through up to three other nodes.
If only a relayed probe passes, requests go through that relay. The probes are repeated until a direct one passes, or none does. A relay asks only directly, so no request can go in a circle, and the group recognises a piece that comes both ways.

The first idea was to send every second try through a third node, as `AttributeDecider` does. But an owner that gives no answer is usually down. All that waits for its takeover would then be copied to a third node, many times a second, so that was not built.

## Cost

The nodes have five new requests: `Probe`, `RelayProbe`, `RelayForward`, `RelayLimitQuery` and `RelaySavedQuery`. While an owner does not answer, each node that has batches for it sends up to 16 probes of 1.5 KB a second.
Over a bad link, the pieces cross the network twice. A link that falls silent is noticed only after up to three seconds, so the batches that are under way then can get one 503.

## Test

`SpanAttributeScenariosTest.aNodeThatIsCutOffFromTheOwnerOfAnExportsGroupStillTakesIt` failed before the fix, and so do eight of the nine cases of `BadLinkScenariosTest` without a relay. The ninth checks that no piece is relayed to an owner that is down.
On three real nodes, all 27 requests of the case that showed the bug are now saved, within about two seconds.

## Review

A tester who did not write the fix tried it on real nodes, at `bbf4a015`, and found no fault in it. With two links of three nodes cut in turn for 11 s each, HTTP senders had no failed try, where 24 failed before the fix. They had 60 events redated instead of 140, and every result was complete within 1.1 s. That is one run of each build.
A small node relayed a flood of large batches while the owner was paused five times, and its memory peaked at 154 MB. By reading, relayed batches have no share of the heap, but each connection queues at most 32 MB. A relay between many pairs of nodes was not tried.

The outside checker found nothing lost, doubled or partial in 1.1 million events under five faults of links and one pause. It could not judge the timing, since other programs had about half of the cores: in the first fault a receipt took 13.5 s, and 15% of the events were redated.
The one existing test that changed only lost its mark as expected to fail.

The commit c18bf586 gave the rule that an offer is tried with a read a scenario of its own, `FailureScenariosTest.aNodeWhoseLogsAreSlowTakesNoneBack`, because the earlier one failed without the rule only by chance.
A tester who did not write the new scenario found that it passes with 3 of 3 seeds with the rule, and fails with 3 of 3 without it.
