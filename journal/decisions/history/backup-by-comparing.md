# A backup compares what it has with what the cluster has

Status: in force. By the windows that its files cover, held against what the cluster has.

## The problem

Testers of 0.4.0 found seven ways in which a backup or a restore lost data or misreported it, nearly all with exit status 0. The commands kept a high-water mark for each kind of file, and deleted by age.
So they assumed that a cluster's past never grows, that what is lost stays lost, and that the history has whatever is old.

## The design

A line of a file *spans* some windows, and *covers* those whose events it has. A summary names its own gaps, so both can be read from the file. All else is arithmetic on sets of windows:

- **Fetch** what the cluster keeps and no sound file covers. A damaged file covers nothing, so mending needs no step of its own.
- **Delete** a file only if others cover all that it does.
- **Restore** each hour from its best lines and from the single windows that they lack, and read every hour back.

A listed file never changes. What comes later goes into a new file, which may overlap an old one, and `Holdings` chooses among them.

| Question | Options | Choice |
|---|---|---|
| How does a run learn what the cluster has? | A new route that lists it, or the requests that exist | Those that exist, since a backup must also work on a cluster of 0.4.0. The oldest window is found by halving, and one request for an hour says what it lacks. |
| How does a returned window get in? | Rewrite its file, or add another | Add. A rewrite and the manifest cannot change together, so a kill between them would look like damage. |
| Where are the gaps kept? | Decode every file in each run, or note them in the manifest | The manifest, beside the part that 0.4.0 checks, and with a checksum of their own. 0.4.0 ignores and drops them, and they are then read again. |
| The folder has some windows of an hour, and the cluster only the hour without them | Keep the larger, or merge both | Merge, with `RangeSummary.interleave`. It refuses parts that have the same window. |

The manifest stays in format 1, which 0.4.0 reads, unless files overlap or two have had the same range. Then it is format 2, which 0.4.0 refuses by name.

Two summaries of one hour cannot be merged if each has windows that the other lacks, and both share some. That takes two losses in one hour, of which one ends over a day later. Both then stay in the folder, and `restore` names what it cannot bring.

## What it costs

Each run asks again for every hour that the folder lacks, since it may have returned. That includes the gap which a restore leaves: 8,760 small requests for a gap of a year.
On one node of 0.4.0, runs that added a few windows took 3.6 and 4.3 s, and those of 0.4.0 took 2.5 and 1.7 s. They shared four cores with other work, so that is rough. Large folders were not timed.

## How it is tested

`BackupSequencesTest` runs a chain of four clusters for each seed. Each has random traffic, losses, returns, backups and killed backups, and the first a random retention. Each heir is restarted during its restore.
Every result and every hour's rollup is held against what was sent. Whatever a cluster served at a finished backup, its heir must serve, also a day later.

Real processes could not do that in CI: summaries expire by served time, which no leap of the clock hurries. So the commands talk to the real port, rollups and restore, over logs in memory, and the test publishes the windows.
It does not cover ingest or storage. A kill is a copy of the folder at one of the run's requests, so it never falls between a file and its manifest.

With the commands of 0.4.0, each of the first four seeds failed: three lost data, and one refused the folder of a killed run. With today's, 36 seeds passed, of which CI runs 12.
On real single nodes, both releases took turns on one folder, each restored it or its successor into a cluster of the other, and a cluster of 0.3.0 was backed up and restored.

## What went wrong on the way

- I first meant to keep one line for each hour, and replace it by a better one. A damaged file that can only partly be fetched again, and is then put back from a copy, needs overlaps anyway.
- A failed request during the halving counts as "may be kept", which is the safe side. But one passing 503 at an early step would then have cost a request for each window of decades. So the search waits out an outage, and checks such a guess again.
- `BackupIT` failed once with log lines in the command's JSON. The folder of libraries held the jars of two releases, and it passed once that was emptied.
