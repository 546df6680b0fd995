"""Judges of what applications with a spool have recorded, and of replays by the events' own times."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple, Optional

from breakdowns import Event
from judges import Case, Record, unless


class Counts(NamedTuple):
    saved: int = 0
    pending: int = 0
    dropped: int = 0
    invalid: int = 0
    refused: int = 0
    unknown: int = 0
    redated: int = 0
    spooled: int = 0


class Life(NamedTuple):
    """The last counts were asked for after the last event. They are None where the process gave no answer."""

    source: str
    events: list[Event]
    counts: list[Optional[Counts]]


def kept(record: Record) -> Iterator[Case]:
    """An application's end loses no more than it had called pending or dropped, unless its files are ruined."""
    found = {saved.event for saved in record["saved"]}
    for life in record["lives"]:
        yield unless(None not in life.counts, "an application died by itself", life.source)
        if (last := life.counts[-1]) and life.source not in record["ruined"]:
            lost = [event for event in life.events if event not in found]
            yield unless(len(lost) <= last.pending + last.dropped, "saved or spooled, and not in the replay", life.source, len(lost), last, lost[:1], lost[-1:])
            yield unless(not last.invalid and not last.refused, "good events are refused", life.source, last)


def once(record: Record) -> Iterator[Case]:
    """Whatever befalls its file, an event is saved at most once, with its own time, labels and amount."""
    sent = {event for life in record["lives"] for event in life.events}
    for event, times in Counter(saved.event for saved in record["saved"]).items():
        yield unless(times == 1 and event in sent, "saved twice, or never sent so", event, times)


def by_own_time(record: Record) -> Iterator[Case]:
    """A replay with `dated=event` has just the saved events of that time, wherever they count."""
    for source, first, last, rows in record["by_own_time"]:
        due = [saved for saved in record["saved"] if saved.event.source == source and first <= saved.event.time_ms // record["window_ms"] <= last]
        yield unless(Counter(rows) == Counter(due), "other events by their own time", source, first, last, len(rows), len(due))


JUDGES = {kept: "P168", once: "P169", by_own_time: "P171"}
