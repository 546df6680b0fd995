# Six regressions of the spool's locks

Status: fixed in 0.7, before its release.

An outside test of [the new ownership](../../../decisions/clients/spool-ownership.md) found these. Clients of 0.6.0 had none of them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Node without a free descriptor never spooled again, in silence. | The answer came with the lock's handle, and Node drops such a message. | The handle has a message of its own. | `disk.test.js` |
| Node's child outlived a killed application, with its locks. | Node puts off `disconnect` until a handle is acknowledged. | Only its channel keeps the child alive. | `disk.test.js` |
| Sixteen busy Node workers lost events of up to 5.8 s before a kill. | A look made four calls for each worker, and each took a turn of the loop. | A look is one call, and a write two or three. | `folder.test.js` |
| A bundle with `--keep-names` had no spool, nor had a process without the permission to start another. | The child's program is a function's text, into which the bundler had put its helpers. | If the first child does not greet, the client makes the same calls itself, and says so. | `disk.test.js` |
| On a full XFS no client sent what it inherited. | A lock needs an inode. The unit tests let it be made. | Files are renamed and sent where they lie until there is room. | `SpoolRulesIT.aDiskThatHasNoRoomForALockIsDrained` |
| A Python service that dropped root never sent its own files. | It kept the user of its first trial. Node's child even kept root. | Python and Node ask for the user each time, and Node starts a new child. Java makes another lock before it calls a folder another user's; that has no test. | `test_folder.py`, `disk.test.js` |

## Cost

A Node client that makes the calls itself depends on the pool of threads, as in 0.6.0. On a disk without an inode, a batch that must be split waits for room.
