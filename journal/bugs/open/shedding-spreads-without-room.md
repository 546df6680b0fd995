# Shedding spreads when a cluster has little room

Status: open. It costs time, and no events.

A run on [forty busy machines](../../measurements/forty-after-the-work-on-the-tail.md) found it. Twelve nodes fell behind within eight seconds and gave logs away, and then a machine lost power. Four results in a row took 13 to 19 s. The worst of 0.6.0 on those machines took 12.2 s. Another run of the new code there did not show it.

A node that has shed logs takes none for 12 s or more, even if it has room again. With 16 to 18 of the 40 resting, the others were 75 to 80% busy, and a node that was seconds behind could give away only one log at a time. One node that had just lifted its limit went from two logs to nine in 13 s, and was then the last.

No fix was tried. [The decision](../../decisions/failover/knowing-the-backlog.md#what-stands-in-the-way) lists three.

`LateOwnerScenariosTest.nodesThatHaveJustShedAndHaveRoomAgainRelieveOthers` is expected to fail. It shows the resting nodes that do not help, and not the whole spread.
