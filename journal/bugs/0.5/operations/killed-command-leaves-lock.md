# A killed `secrets` or `token` kept the next one out

Status: fixed.

A tester killed `secrets` six times. Twice the next run exited with 1, until `tokens.toml.lock` was deleted.

That file's existence was the lock. Now the system's lock on it is, which ends with its process. The file is still deleted afterwards.
A user who may not write a file that another user's killed command left is still told to delete it.

`EditLockTest` failed without the fix. The kills were not repeated.
