# A Python service that dropped root never spooled again

Status: fixed.

**Found by** a second outside test of the spools. Services inherited a file, made their client, and called `os.setuid()` within about 3 ms. In two runs, 8 and 13 of 20 had none of their 100 later events on disk when they were killed.

**Cause.** The keeper's trial write left `trial.tmp` in root's folder, of mode 0700. A folder was given up only once it could be removed, so every later write went there and failed. Any other file would have done the same.

**Fix.** A folder belongs to the user that made its lock. Once the process has another user, it releases the lock, and its next write makes a new folder. Waiting for the trial would have mended only the trial.

**Cost.** The former user's files wait for a process of that user. They count as taken, so memory does not send their events too. From then on, that client does not resend from memory a file that something deletes.

**Test:** `test_a_process_that_changes_its_user_while_it_has_a_file_gets_a_new_folder` in `test_folder.py`. It needs root.
