"""Judges of `cut_short` in results, and of the grace for exporters. A drill gives them the senders that the usual traffic lacks."""

import math
from collections import Counter
from collections.abc import Iterator

from judges import CLOCK_SLACK_MS, Case, Record, answers, export_grace_ms, judge, rows_by_window, sightings, unless
from views import results_of

MINUTE_S = 60
# A fault is noticed within so long, and the marks' minute is counted in whole windows.
NOTICED_S = 2
WITH_WATERMARKS = ("labelled-", "java-", "kafka:", "punctual-", "coded-", "library-")


def ending_in(record: Record, began: float, ended: float) -> list[dict]:
    """A partial result is left out, since its missing groups could not mark it."""
    return [result for result in results_of(record).values() if began < result["end_ms"] / 1000 < ended and not result["missing_shards"]]


@judge
def marked(record: Record) -> Iterator[Case]:
    """A window is `cut_short` during a fault and for a minute after it, if senders without watermarks have a fair part of it.
    So it is for a minute after a large session with watermarks has fallen silent."""
    for began, ended in record["down"]:
        for result in ending_in(record, began + NOTICED_S, ended + MINUTE_S - NOTICED_S) if ended - began > NOTICED_S else ():
            sources = [row[1] for row in rows_by_window(record)[result["window"]]]
            if 10 * sum(not source.startswith(WITH_WATERMARKS) for source in sources) > len(sources):
                yield unless(result["cut_short"], "not marked, though a node was down", result["window"], began, ended)
    for silent in record["silenced"]:
        for result in ending_in(record, silent + NOTICED_S, silent + MINUTE_S - NOTICED_S):
            yield unless(result["cut_short"], "not marked, though a sender has fallen silent", result["window"], silent)


@judge
def unmarked(record: Record) -> Iterator[Case]:
    """No window is `cut_short` while the cluster is healthy and its senders are punctual, nor over a minute after one fell silent."""
    for began, ended in record["calm"]:
        for result in ending_in(record, began, ended):
            yield unless(not result["cut_short"], "marked for no reason", result["window"], began, ended)


@judge
def export_grace(record: Record) -> Iterator[Case]:
    """While the cluster takes spans, each window waits for `[otlp] grace`: no result comes sooner, and no span that is saved by then is redated."""
    length = record["window_ms"]
    for window, _, when, url in sightings(record):
        if grace_ms := export_grace_ms(record, window):
            yield unless(when * 1000 + CLOCK_SLACK_MS >= (window + 1) * length + grace_ms, "a result did not wait for exporters", window, when, url)
    prompt = Counter[tuple]()
    for export in record.get("exports", ()):
        saved_ms = min((answer["ended"] for answer in answers(export, 200)), default=math.inf) * 1000
        for event in export["events"]:
            if (grace_ms := export_grace_ms(record, own := event[0] // length)) and saved_ms + CLOCK_SLACK_MS < (own + 1) * length + grace_ms:
                prompt[(event[0], *event[2:])] += 1
    in_own_window = Counter((row[0], *row[2:5]) for row in record["replay"] if row[1].startswith("otlp-") and row[0] // length == row[6])
    for event, times in prompt.items():
        yield unless(in_own_window[event] >= times, "redated within the exporters' grace", event)
