# A restarted node reports short segments until it has read its whole store

Status: open. Found by an outside test of the storage of 0.4.0.

After a clean restart, a node that lacked nothing had `short_segments` for 12 s with 0.6 GB, 36 s with 1.9 GB, 96 s with 6.1 GB and 103 s with 6.5 GB. The goal is 90 s. Meanwhile `/-/safe-to-stop` gives 503. By arithmetic, 104 GB take 27 minutes, while the chart's pods wait 90 s.

A new run knows none of its copies to be whole, so `OwnCopies` reads every entry. Those local reads count against repair's fixed 64 MiB a second. By reading, the node also rebuilds nobody else's copies until it is through.

No fix was tried. The limit could apply only to what is fetched from others.

It has no test. One needs a store of over 6 GB.
