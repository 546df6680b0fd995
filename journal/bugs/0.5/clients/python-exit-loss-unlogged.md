# The Python client logged its loss at the exit only after logging had shut down

Status: fixed. Found by an outside test of [the later close](python-closes-before-exit-handlers.md), which brought it in. No release had it.

A job recorded 100 events while no node answered, and exited normally. Its log file, opened with the mode `w`, did not tell of the loss.

The client closes after all exit handlers, and `logging.shutdown` is one of them. Its own handler had waited its ten seconds while logging still worked, but said nothing.

That handler now warns of the events that have no receipt when its time runs out. An event that a still later handler records, and that then gets no receipt, is reported only to log handlers that work after their close.

`test_what_lacks_a_receipt_at_the_exit_is_logged_before_logging_ends` failed before. `test_an_exit_handler_that_is_older_than_the_import_can_still_record` now demands this warning too, ahead of what it demanded before.
