# A label's finding left out the events that a group had dropped

Status: fixed.

**Who found it:** an outside check of the promises under faults. 0.6.0 has it too.

**How it showed:** a shop had 36 requests of 100 ms in a group with 1,100 busier shops, and 30 of 900 ms in another. `label_slow` said that its median was at least 885 ms, where it was 100. A share of failures was too high in the same way.

**The cause:** a group keeps about 1,000 rows of a label, and notes the most that any other can have had. `WindowRows.Row` gave that bound for the number of events, but not for percentiles, and the share of failures was of the counted events alone.

**The fix:** a row's percentiles and counts now hold whatever its missed events were, and it is judged as if those were quick successes. The baseline still learns from the counted events, which are a sample and claim nothing.

**The cost:** a rare value among thousands needs more bad events before it is named.

**The test:** `LabelFindingsTest.aFindingsFigureHoldsOfTheEventsThatAGroupHasDropped`. Without the fix it gives the median for the p90, and a share of 1 for 0.45.
