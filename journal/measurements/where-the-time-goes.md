# Where the time goes on forty machines

Status: a measurement.

## The question

One host cannot make the target's load: 150 million events a second from 100,000 sources take about 80 cores for the senders alone.
At that size, which step between a window's end and its result takes the time, and do the machines compute, send or wait meanwhile?
Forty servers and forty senders with four cores each are the smallest cluster that can say. The rate rises in steps on warm nodes.
No machine is replaced, whatever its speed.
