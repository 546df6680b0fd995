# Sharing a group's sessions

Status: superseded. Not under one name: a source may hold a tenth of what is free. Later: Now [a third, in bytes, and tokens have shares too](../decisions/ingest/session-memory.md).

## The problem

A group remembers 100,000 sessions, each for the retention, and never forgets one early. A security review showed that one
sender which makes a session for each batch fills the table. Every sender that then starts or restarts is refused for 75 minutes.
The table of redated runs had the same fault: 98 sessions with 1,024 runs each fill it, and nobody's late batch is saved.

## Options

| Rule | Why not |
|---|---|
| Forget the greedy source's oldest session | Its retry would count twice. |
| A fixed 1,000 for each source | With `retention = "forever"`, a server's 1,001st start is refused in an empty table. So is a fleet that shares one name. |
| A quota for each token | Tokens are optional and mostly shared, and the log does not hold them. |
| **A source may hold a tenth of what is free** | Chosen. Switches share their buffers so (Choudhury and Hahne's dynamic thresholds). |

One source stops at 9,091. Ten that come in turn leave 38,551 places, and fifty leave 847. The counts are derived from the
table, so the checkpoint did not change. Only admission asks the quota; a replay takes whatever the log holds.

A Kafka bridge keeps one session for each partition, whose source is its own. OpenTelemetry's exports take no sessions.

## What it does not stop

A source names itself, so a holder of an ingest token who invents names can still fill the table. The table of exports' hashes
has no quota either: it holds no names, and empties in six minutes.
