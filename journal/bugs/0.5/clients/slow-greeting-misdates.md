# One slow greeting made Python and Node misdate 20 s of events

Status: fixed. Found by an outside check of the clients' record.

On a host whose clock was 40 s fast, a link was slowed by 1.3 s each way for 12 s. The backlog and the next 20 s were dated 1.3 s late, and 13% of two windows' events counted in the next.

A greeting only bounds the offset to the cluster's time, by its round trip. The clients clamped the system's clock into those bounds, so a wrong clock always got the far end, although the former offset was exact.
They now keep the first guess that fits the bounds: the former offset, that offset after a suspend, or the system's clock. If none fits, they take the middle. That costs nothing.
A slow first greeting is still only as exact as its round trip, until [a quick receipt](slewed-clock-misdates.md) shows the error.

The cases of a slow greeting in `test_clock.py` and `clock.test.js` failed before.
