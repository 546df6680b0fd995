# Importing the Python client let a program clean up before its children had ended

Status: fixed. Found by an outside test of [the fix for pools](pool-kills-workers-with-events.md), which brought it in. No release had it.

A program imported the client, made a temporary folder, and left the join of its child to the exit. The folder was deleted while the child ran, and none of its 100 events was saved.

The client imported `multiprocessing.pool` to wrap `Pool.terminate`. That registers the exit handler which joins children. It was then older than the program's own handlers, and so ran after them.

The client now wraps `terminate` only once the program has loaded that module itself. It looks at its own import, and whenever a process is started, for which it wraps `BaseProcess.start`. We did not build an import hook, which would see every import of the program.

`test_the_import_does_not_put_a_programs_cleanup_before_the_end_of_its_children` failed before.
