# `MagpieSendersLockedOut` never fires for `memory_full`

Status: fixed. Found by an outside test of the alerts.

A sender was refused for `memory_full` 160 times in 370 s, and the alert stayed quiet, in 2 of 2 runs. The same pace of `regions_full` raised it after 323 s.

The runbook has that reason, but the rule's list lacks it. It has it now.

`PrometheusIT.sendersThatLackMemoryAreLockedOut` failed before.
