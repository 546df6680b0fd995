# Forty machines

## The question

One host can run forty nodes, but not 150 million events a second: that takes about 120 cores for the senders alone. So it cannot say what breaks first at that rate,
be it the network, the close of a window of 1.5 billion events from 155 groups, or the slowest machine.

The run has 40 servers and 64 senders with four cores each, 100,000 sources and 10 million merchants. The rate rises in steps of 30 s.
A step passes if, in its last two windows, the results are complete within 1 s, receipts take under 500 ms at p99, 98% of the rate is saved, and under 0.1% is redated. Every answer must be right.
