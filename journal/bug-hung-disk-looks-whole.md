# A node whose disk hangs counts as whole

Status: open. Found by an outside test of the storage of 0.4.0.

One of three nodes synced nothing for a minute. `status` showed no warning and three copies everywhere, and `/-/safe-to-stop` on another node gave 200. After that node was stopped, no batch got a receipt. That was so in 3 of 3 runs. With five nodes the false picture lasted 30 s, in one run.

Probes need no disk. A writer counts a member as reached until it is 8 MB or 10,000 entries behind. The node's repair blocks in a read, so its figures keep their last values.

No fix was tried. A node could list an overdue write or round of repair in `waiting_for`, which `SafeToStop` heeds.

It has no test. One needs a real process whose disk hangs.
