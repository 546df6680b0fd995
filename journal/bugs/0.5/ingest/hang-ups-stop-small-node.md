# Senders that hang up together can stop a small node

Status: fixed. Found by an outside test of 0.4.0 under stress.

Sixty binary senders with a backlog waited for credit at a node with `small = true` and receive buffers of 4 MB. It was paused for 3.5 s, and they hung up. Within 3 s of resuming it ran out of direct memory and exited, in 3 of 3 runs. If they stayed, it used 8 MB. With default buffers and 500 senders it exited in 1 of 3 runs.

After a hang-up, Netty reads a socket to its end even while reading is switched off. By reading, `Connection` keeps that input, and an evicted connection frees it only after all other ready sockets were read. About twenty fill the node's 48 MB, and the next failed allocation ends it.

## Fix

A connection that is closed for its memory now frees its input at once. That alone would still let each such sender fill the room, and so have older connections of others closed. So one whose waiting input passes 256 KB ends by itself.
Reading stops while input waits, so only a hang-up gets that far. The same bound now holds for a stranger that waits for its TLS handshake.

## Cost

None: nobody could have read the answers to that input.

## Test

`HeldBytesTest.theInputOfAHeldCallerThatHasHungUpIsFreedAtOnceAndCostsNoOtherItsPlace`.
The finder's run ended the node just before the fix, and does not after it.
