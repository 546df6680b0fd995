# Files as people save them

Status: in force. All that have one meaning. The others are refused with their cause.

In 0.3.0 an unclosed quote in an ignored column made `fold` count 10 of 100,000 events, with status 0. ` Acme` and `Acme` were two merchants, and seconds
were read as January 1970. A semicolon, a title or a space in the header was refused with a message about something else. A byte order mark in `node.toml` gave
"Unknown token", and a carriage return in `jvm.options` gave "Invalid maximum heap size: -Xmx1g".

The rule now: a file gives the result of a clean one, or a message that names the cause. Nothing is guessed.

## CSV

| Question | Chosen | Rejected |
|---|---|---|
| An unclosed quote | FastCSV 4.3 can refuse it, which 4.1 could not | A marker line after the file's end |
| Two stray quotes, which are valid CSV and swallow the rows between | Refuse a record that would be several events without them | Refusing all fields of several lines: notes have them. Checking only ignored fields, as we first did: a name can hide two or three rows, and a pair on adjacent lines was missed in any column |
| The separator | The one under which a line is the header, or an event | Counting characters, which names can mislead |
| Titles | Skipped only above a header, and only without a field that is a number | Skipping until a row parses: a damaged first row would vanish. Allowing a number among two fields, as we first did for `Exported,2027`: the cut row `eu,8265` looks the same, and vanished |
| Spaces around names | Dropped outside quotes, and both writers quote such names | Always dropping them: a replay would not fold to its own result |
| Rows that are short | Refused | Reading them if the five fields are there: a cut file would give `82` for `8265` |
| `8.000`, `8,265` | Refused: thousands, or decimals | Going by the separator |
| `1.799E+12` | Refused, since digits are lost. `8.265E+03` has all of its own, and is read | |
| Seconds for milliseconds | A warning. Ten digits are also a valid time in 1970 | Scaling them |
| UTF-16, Windows-1252 | Refused, with the remedy | FastCSV's detection of marks. It decodes bad bytes to U+FFFD, which is a valid name, so `Café` and `Cafè` would silently merge |

The check for stray quotes has a price. A sender can choose a name that is the end of one row and the start of the next, and `fold` then refuses that line of the replay. The two files have the same bytes, so no rule tells them apart.

The header's names are compared by their letters and digits. That at first made a UTF-16 header match, zero bytes and all, and the message then blamed line 2's number.

The cost, for `fold` on 3 million rows of seven columns, on three cores of a busy machine, two runs each beside 0.3.0:

| Version | 0.3.0 | This |
|---|---|---|
| First: a pattern for each time, and a stream over each row's ignored fields | 6.7, 6.5 s | 9.7, 9.5 s |
| With a character test before each of the two (not timed apart) | 5.4, 5.5 s | 6.3, 7.1 s |

The rest is probably FastCSV's slower parser, which spaces before a quote need. That was not measured, and `fold` is not on the critical path.

## Names in a spreadsheet

`="007"` shows no mark, but is itself a formula, and breaks on line ends. A leading `'` may stay visible, but is inert everywhere. `replay --spreadsheet` puts it before every name,
since no rule says which ones a spreadsheet converts (`MARCH1`, `TRUE`, `1E5`). The headings get it too, by which `fold` knows to remove it. No real spreadsheet was tried.

## TOML, tokens, PEM and `jvm.options`

`TextFiles.read` is one strict decoding, and drops the mark. A TOML error shows its line, and names a typographic quote or space in it.
The launcher had two more faults of the kind: a mark hid `small = true` on the first line, and in a UTF-8 locale `sed` did not remove the rest of a comment after a Windows-1252 letter.
`setup` refuses two spellings of one host. Making them lower case instead would have changed the ids of existing nodes.

## How it was checked

A script saved sample files again as editors and spreadsheets do: 138 variants of two CSV files, 71 of three TOML files, and 11 of `jvm.options`.
The only silent differences were names that really differed (`Acme.`, full-width letters), and keys or rows that were removed on purpose. It found four things, which were then mended:
exact exponents were refused, an empty name was called "not UTF-8", a file without events gave no word, and the tokens' file had a poorer TOML message than the others.

Tests: `EventCsvTest`, `EventFileTest`, `NodeConfigTest`, `InventoryTest`, `LauncherTest`, `TerminalIT`.
