# On Python 3.12.1 a client sent nothing if its first event followed the main thread's end

Status: fixed. Found by an outside test of the clients.

## How it showed

A thread recorded 100 events after the main one had ended. All were dropped, with a warning. Python 3.12.15 does not show it.

## Cause

That release starts no thread once the main one has ended, and the client starts its own at the first event.

## Fix

If there is no sending thread, `close` runs the sender's loop itself, and the flush at the exit does not wait for one.

## Cost

Such events go only at the close. It can then overrun its timeout by one step of the loop, such as a try to connect.

## Test

`test_close_sends_by_itself_if_no_thread_can_start` failed before. Run again with Python 3.12.1 and a real node, the first case saved all 100.
