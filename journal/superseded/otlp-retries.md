# Knowing a retried OpenTelemetry export

Status: superseded. By 80 bits of its hash, for six minutes. Overturned: [each span is known by itself](../bugs/0.4/spans/spans-in-other-company.md).

Groups now [remember each span](../bugs/0.4/spans/spans-in-other-company.md), which this page turned down. The six minutes and the bounds on forgotten times still hold.
The rates below do not: see [the index over the log](../decisions/spans/span-index.md).

## The problem

Magpie knows a retry by its source, session and sequence. An OTLP export has no number of any kind, and
a retry may come to any node. All that two tries share is their content. The design load, as traces, is
5,860 exports of 512 spans a second, or 366 for each of 16 groups.

There are two ways to be wrong. Missing a retry counts spans twice. Taking a new export for a retry
acknowledges spans that were never saved, which is worse.

## Options

| Name of the batch | Why not |
|---|---|
| A session for each export, named by its hash | Measured at 366 a second: the group's 100,000 sessions were full after 27 windows, and its checkpoint was 5.1 MB. Sessions stay for 75 minutes, and a full table also shuts out every client that starts. |
| A session for each source, with the last span's time as the sequence | A session remembers 1,024 sequences, which in milliseconds is one second. Two exports that end alike would be taken for one. |
| A session for each source and minute, with a hash below 1,024 as the sequence | At 60 exports a minute, two collide in most minutes. |
| Numbers given out by the receiving node | The retry may reach another. |
| Remembering span ids | It would survive a Collector that batches anew, but takes 512 times the memory. |
| **A table of hashes beside the sessions** | Chosen. |

Only the first and the last were run; the others fail on paper.

## The choice

Each source's spans in an export become a batch that is named by 80 bits of SHA-256. The name travels in
the session field, in a form that clients are refused, so the log, the couriers and replays did not change.
`Sessions` hands such names to `Fingerprints`, which goes into the same checkpoints and ages by the same seals.

- **80 bits.** A full table holds 2^20, so a new export is mistaken with a chance of 2^-60. With all 16 tables
  full all the time, that is once in 800,000 years. The 62 bits of a sequence would make it once in three.
- **Six minutes**, not the sessions' 75. A Collector stops retrying after five.
- **Sorted bytes**, one run for each seal. A checkpoint copies them and encodes nothing.
- **The hash covers merchant and region**, not only ids and times. Without them a retry would survive a change
  of the attributes' keys, but two exports with careless ids could be taken for one.
- **No dating is kept.** OTLP's answer has no place for it.
- Spans without a source get one of 256 names from the hash. One name would have put them all in one row.

At 366 exports a second a group's table levels off at a checkpoint of 1.36 MB, made in 2.7 ms. Looking an export up
and adding it took 12 µs. These are one thread's CPU times, on a busy machine.

## What it costs

A seal waits for its checkpoint, so at the design load each result waits for 1.4 MB a group to be written.
That delay was not measured. Writing only the newest run, and reading the last 38 checkpoints at a takeover,
would move the cost from every window to every failure.

## Retries that are older than the table

At first they counted again. Refusing every export by its spans' times would have stopped that, but a server whose clock is seven minutes slow
would have lost all its spans, where Magpie's rule is to redate. That was the wrong choice between the two, and the choice was not needed.

A forgotten export now leaves a bound on the times of *its own source* (`ForgottenTimes`), so a slow clock is held only to itself. Expired sessions do the same.
These options were weighed on paper:

| Where the bound is kept | Why not |
|---|---|
| One for the group | It refuses slow clocks, and a Collector's backlog after a long cut. |
| In a fixed table, by a hash of the source | With 375 sources in 1,024 slots, a third share a slot and behave as above. |
| For each source, future times included | One export dated in the year 2100 shuts its source out for good, and such a bound can never be merged with another. |
| **For each source, and nothing is forgotten before its time has passed** | Chosen. What is dated ahead costs memory for longer, so it has a small share, beyond which it is refused. |

## Reading

The node has protobuf's wire reader and none of OpenTelemetry's classes. One walk over 15 fields serves both
encodings, and builds nothing for the rest. The generated classes would build every attribute, event and link of
every span, and protobuf's JSON reader takes ids as base64, where OTLP has hexadecimal. They do write the tests' requests.

## That the tests can fail

With the table left out of checkpoints, both SDKs' tests fail, and so do 93 of 101 simulated runs.
