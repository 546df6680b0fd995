"""Judges of what ranges say of late events, and of `complete_only` in that light. They need the replay."""

import json
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import Any, Optional

from judges import Case, Record, derived, judge, sightings, unless
from views import RANGES, included, listed_short, may_lack_a_summary, names_hiding_windows, results_of

NAMED_PAIRS = 512
Json = dict[str, Any]


@derived("replay", "results")
def late_rows(record: Record) -> tuple[dict[int, list[tuple[int, str, bool]]], Counter[int]]:
    """By own window: each late event as (where it counts, merchant, whether that result includes it), and how many were on time."""
    late, on_time = defaultdict(list), Counter[int]()
    lacking = {window: set(result["missing_shards"]) for window, result in results_of(record).items()}
    for time_ms, _, merchant, _, _, shard, window in record["replay"]:
        own, shown = time_ms // record["window_ms"], shard not in lacking.get(window, ())
        if own < window:
            late[own].append((window, merchant, shown))
        on_time[own] += own == window and shown
    return late, on_time


@derived("reads", "streams")
def shown_by(record: Record) -> dict[str, tuple[list[float], list[int]]]:
    seen = defaultdict(list)
    for window, _, when, url in sightings(record):
        seen[url].append((when, window))
    shown = {}
    for url, sights in seen.items():
        times, windows = zip(*sorted(sights))
        shown[url] = list(times), list(accumulate([0, *map(int, windows)], lambda a, b: max(a, b)))
    return shown


def horizons(record: Record, read: Json, last: int) -> tuple[int, int]:
    """The newest window that the node knew lies between these: one that it had shown, and the last that had ended."""
    times, newest = shown_by(record).get(read["url"], ([], [0]))
    least = max(last, newest[bisect_right(times, read["began"])])
    return least, max(least, min(max(record["results"]), int(read["ended"] * 1000) // record["window_ms"] - 1))


def late_in(record: Record, part: Json, known: int, merchant: Optional[str] = None, shown_only: bool = False, after: int = 0) -> int:
    """Of the part's time, as of the known window. With `after`, only those that count after that window."""
    late, _ = late_rows(record)
    return sum(after < window <= known and merchant in (None, name) and (shown or not shown_only)
               for own in range(part["from"], part["to"] + 1) for window, name, shown in late.get(own, ()))


def over_one_percent(record: Record, window: int, known: int, shown_only: bool = False) -> bool:
    late = late_in(record, {"from": window, "to": window}, known, shown_only=shown_only)
    return 100 * late > late + late_rows(record)[1][window]


def is_short(record: Record, window: int, known: int, shown_only: bool = False) -> bool:
    return bool(results_of(record)[window].get("cut_short")) or over_one_percent(record, window, known, shown_only)


def was_troubled(record: Record, read: Json) -> bool:
    """Whether the read overlaps the time from some harm until its repair."""
    steps = [step.split(" ", 1) for fault in record["faults"] for step in fault["steps"]]
    before = [text for when, text in steps if float(when) < read["began"]][-1:]
    return any(text not in ("repaired", "all is well")
               for text in before + [text for when, text in steps if read["began"] <= float(when) <= read["ended"]])


def has_unnamed(record: Record, first: int, known: int) -> bool:
    """Whether a summary of these windows may have more late merchants than it names."""
    return NAMED_PAIRS < len({(own, name) for own, rows in late_rows(record)[0].items() for window, name, _ in rows if first <= window <= known})


def may_be_inexact(record: Record, read: Json, answer: Json, known: int) -> bool:
    later = [w for w in results_of(record) if answer["from"] <= w <= known]
    if any(results_of(record)[w]["missing_shards"] or may_lack_a_summary(record, w) for w in later):
        return True
    return read["kind"] == "merchant" and has_unnamed(record, answer["from"], known)


def claims(record: Record) -> Iterator[tuple[Json, Json, int, int]]:
    """Each different answer of each node for a range that has a result, with its horizons."""
    reads = {(r["url"], r["kind"], r["asked"], r["body"]): r for r in record["reads"] if r["kind"] in RANGES and r["status"] == 200}
    for read in reads.values():
        if windows := included(answer := json.loads(read["body"])):
            yield read, answer, *horizons(record, read, windows[-1])


def gave_up(record: Record, read: Json, answer: Json) -> bool:
    """If the later windows cannot be read, the count is inexact and all windows are listed."""
    return not answer["late_events_exact"] and listed_short(answer) == included(answer) and was_troubled(record, read)


@judge
def late_events(record: Record) -> Iterator[Case]:
    """`late_events` is exact, in all and in each point, as of one window that the node may have known. It is a lower bound only for a documented reason."""
    for read, answer, least, most in claims(record):
        merchant, parts = read["asked"][3] if read["kind"] == "merchant" else None, [answer, *answer.get("points", ())]
        about = (read["url"], read["kind"], read["asked"], read["began"], least, most, answer["late_events"], late_in(record, answer, most, merchant))
        if answer["late_events_exact"]:
            yield unless(any(all(part["late_events"] == late_in(record, part, known, merchant) for part in parts) for known in range(least, most + 1)),
                         "wrong late_events", *about)
        else:
            yield unless(all(0 <= part["late_events"] <= late_in(record, part, most, merchant) for part in parts), "too many late_events", *about)
            yield unless(may_be_inexact(record, read, answer, most) or gave_up(record, read, answer), "inexact for no reason", *about)
        for point in answer["points"] if merchant is not None and not gave_up(record, read, answer) else ():
            after = late_in(record, point, least, merchant, shown_only=True, after=point["to"])
            yield unless(point["lower"] + after <= point["upper"], "upper lacks late events", *about, point, after)


def short_for(record: Record, answer: Json, point: Json, window: int, merchant: str, least: int, most: int) -> tuple[bool, bool]:
    """Whether a merchant's history must list the window, and whether it may. It is judged by the merchant's own events, or by all."""
    marked = bool(results_of(record)[window].get("cut_short"))
    own = late_in(record, {"from": window, "to": window}, least, merchant, shown_only=True)
    by_own_alone = answer["late_events_exact"] and point["from"] == point["to"]
    must = 99 * own > point["lower"] if by_own_alone else 99 * own > point["upper"] and over_one_percent(record, window, least, shown_only=True)
    # Any event that was redated into the point may be the merchant's, and then was not on time.
    redated = sum(results_of(record)[w]["redated_events"] for w in included(answer, point))
    may = 100 * late_in(record, point, most, None if has_unnamed(record, answer["from"], most) else merchant) > max(0, point["lower"] - redated)
    return marked or must, marked or may or (not by_own_alone and over_one_percent(record, window, most))


@judge
def late_marks(record: Record) -> Iterator[Case]:
    """A range lists under `cut_short` just the windows whose results say so, and those of whose events over 1% came late. Its points agree."""
    for read, answer, least, most in claims(record):
        listed, windows = listed_short(answer), included(answer)
        about = (read["url"], read["kind"], read["asked"], read["began"], least, most, answer["cut_short"])
        for point in answer.get("points", ()):
            yield unless(point["cut_short"] == any(w in listed for w in included(answer, point)), "a point disagrees", *about, point["from"])
        if gave_up(record, read, answer):
            continue
        if read["kind"] == "merchant":
            for point, window in ((point, w) for point in answer["points"] for w in included(answer, point)):
                must, may = short_for(record, answer, point, window, read["asked"][3], least, most)
                yield unless(must <= (window in listed) <= may, "wrong mark for a merchant", *about, window)
        elif answer["late_events_exact"]:
            horizons_that_fit = [known for known in range(least, most + 1) if late_in(record, answer, known) == answer["late_events"]]
            # If none does, `late-events` says so.
            yield unless(any(listed == [w for w in windows if is_short(record, w, known)] for known in horizons_that_fit[:1] or [least, most]),
                         "other windows cut short", *about)
        else:
            yield unless(all(is_short(record, w, least, shown_only=True) <= (w in listed) <= is_short(record, w, most) for w in windows),
                         "other windows cut short", *about)


@judge
def late_refusals(record: Record) -> Iterator[Case]:
    """`complete_only` refuses a range of complete and unmarked results only if late events have cut one short, or it names later ones that may hide some."""
    results = results_of(record)
    for read in record["reads"]:
        if read["kind"] in RANGES and read["strict"] and read["status"] == 409:
            first, last = read["asked"][:2]
            windows = range(first, last + 1)
            seen, _ = horizons(record, read, 0)
            if last <= seen and all(w in results and not results[w]["missing_shards"] and not may_lack_a_summary(record, w) for w in windows):
                _, most = horizons(record, read, last)
                whose = read["asked"][3] if read["kind"] == "merchant" and not has_unnamed(record, first, most) else None
                own = read["kind"] == "merchant" and late_in(record, {"from": first, "to": last}, most, whose)
                yield unless(own or names_hiding_windows(record, read, last, most) or any(is_short(record, w, most) for w in windows) or was_troubled(record, read),
                             "refused, though nothing is short", read["url"], read["kind"], read["asked"], read["began"], read["body"][:200])
