# A group remembers the sources that nest spans without flags

Status: in force. Once an export has shown a source to nest, its spans are doubtful unless they are shown to be outermost.

## The problem

Without `flags`, an inner span alone in its export has the bytes of a request from another process. [Each span is judged alone](each-span-alone.md), so a pair in two exports was twice in `lower`. The pairing must not come back.

## The rule

A level is a server span that names a merchant. For each process, a group keeps the most levels that one export has shown below a span, for a day after the last such export.
A span that has a parent and no flags is doubtful if its own export shows fewer levels below it. A process that has never nested has 0, so nothing changes for it. A span without a parent is always sure.

So a whole pair still gives one sure event. Nothing decides whether a span counts, and no span is joined to another.

## Every group must know

At first a group learnt only from its own spans. An outside test then sent one whole pair and 199 split ones without a source. They were spread over all groups by their traces, and 20 of 20 merchants had a false `lower`.
Now a node first saves the news, as a piece without events, in every group that the process can reach. It does so once an hour for each process. So such an export waits for all those groups, and gets 503 while one has no owner.

## Options

| Option | Why not |
|---|---|
| Doubt every span with a parent in such a source | True, but a whole pair in one export would lose its sure event. |
| Doubt only the instrumentation scope that was seen as the inner one | Tighter, but false for a third library that was never seen, or for one that nests under itself. |
| Keep the knowledge with the voters, by service | A new instance would be known at once. But a node would learn late or wait for a quorum, and the record would grow with the fleet. |
| Keep it in each ingest node | The halves of a pair reach different nodes. |

## Limits

- A pair that is split before any export has shown the source to nest cannot be told from two requests.
- A group remembers 4,096 processes, and forgets the one that nested longest ago.
- The mark that carries it is left out until the upgrade is finalized, since 0.6.0 cannot read it.

`RequestTreesTest` had demanded that a request from another process is never doubtful. That cannot hold together with true bounds here. It now works out from its own record what each export has shown, allows that doubt only then, and also demands at most one sure event once the nest is known.
