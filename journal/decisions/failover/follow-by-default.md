# The first standby follows the log

Status: in force. It follows its own copy all the time, and rests while a result is due.

## The problem

When an owner failed at a window's end, the survivors replayed ten seconds of its logs on full processors.
