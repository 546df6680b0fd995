# The documents disagreed, and a runbook could not be followed

Status: fixed, but for the torture's deadline. A reviewer who listed the promises of 0.4.0 found fourteen disagreements, and a newcomer's walk through the guides found the runbook.

Where two pages differed, the stronger promise stands, and the other now points to it or to the bug.

| Subject | Settled |
|---|---|
| The README's list of ways to lose data; four copies in three zones; nested spans after a step of the clock | The fixes of 0.5 had rewritten these. |
| The fault model and the notes on overload admitted no exceptions to "never silently incomplete", slow nodes and the heap. | They link to the open bugs. |
| Culprits are named "however small". | The README says that a name needs some bad requests, however small it is. |
| When an operator is needed | The guarantees name the outage of 100,000 windows, and call any other case a bug. |
| A result within 11 s or 6 s | The promise is 6 s. The torture still checks only 11, and its page says so. |
| An outage allows four or five times its length. | Five from its start, as in `ClosingRule`. |
| A late event is never dropped. | Data that cannot be told from a retry is refused, and its sender is told. |
| A huge `to` | It means no end only for `/v1/windows`. |
| `openapi.json` | Results and `/metrics` have 429. Traces have no 409, since a conflict becomes a rejected span. The security guide lists the file as public. |
| 0.78% or 0.79% | 1/128 is 0.781%, so "at most 0.78%" was false. |
| How long restored data lasts | The usual times, from the new cluster's first window. |
| Saved events are never lost, but expire. | The guarantees say for how long they can be replayed, and what a backup holds. |

## A new machine under a lost voter's id

This is the advice for `MagpieNoQuorum`. `setup` cannot make such a node, and one that was made by hand had a certificate for the old address.
The guide now has the commands. We followed them once on three secured nodes from `setup`, with one voter erased and a second restarted. No test in CI runs them.
