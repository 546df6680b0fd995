# Shorter documents

Status: in force. The manual has today's behaviour and the main arguments. Rare rules and old runs are in the five entries below.

## The problem

Before 0.4.0, the changelog had 11,300 words, the design notes 29,000 and the guide 18,400 (`wc -w`). Each fix had added a sentence, and each earlier cut had squeezed the sentences instead of dropping any.
The pages were true, but they listed the code's rules and constants, and only their authors could read them. The known issues described causes, where an operator needs symptoms and remedies.

## The options

| Option | Why not, or why |
|---|---|
| Squeeze further | That is what had made the pages unreadable. |
| Delete the rare cases | Many are limits that an operator can meet, or the only record of why a rule exists. |
| Sort by reader (chosen) | The guide has what a user does, the design notes the main arguments, and the reference the limits. The journal has rare rules and old runs. |

Much of the gain is therefore moved text, and not deleted text. The proofs, 7,100 words, now lie whole beside the `summary` library.

## What a check against the code found

Every test that is marked `@ExpectedToFail` had a known issue. One known issue, a pause beside a lost voter, has no such test: its test asserts the wait instead. The page had claimed that all were marked.
The page on overload still said that windows wait through the first minute of an overload, where the closing rule gives them 3 s.
The pages on trade-offs and on faults of real machines gave figures from before version 0.2, with only a commit's hash to show it.

## The cut before 0.6.0

The pages had grown to 75,746 words, and the aim was under 55,000. Lists of routes, options and metrics gave way to `/openapi.json`, `--help` and the help lines of `/metrics`, and what two pages both said stayed in one.
About 4,700 words of internal thresholds and old forms went to the ends of the entries that had decided them.
