# Forty machines after the work on the tail

Status: a measurement.

## The question

On one host, twenty nodes with three at half speed now give their results after about a second, and redate nothing. But one host has at most a sixth of the target's load, its nodes own three logs each, and its packets cost next to nothing.
Only forty machines can say whether a node now sheds in time at 150 M/s, whether the new signal stays calm on noisy VMs, and which step is then the longest. The runs take turns with 0.6.0 on the same machines, since hosts differ from hour to hour.
