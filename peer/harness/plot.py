"""An SVG of the runs' records: CPU for each variant, and freshness after each fault."""

from html import escape
from statistics import median

import tables

WIDTH, LEFT, SPAN, ROW = 900, 250, 580, 26
LAYERS = (
    ("senders", ("senders",), "#9aa5b1"),
    ("Magpie's nodes", ("node",), "#0072b2"),
    ("Kafka", ("broker",), "#e69f00"),
    ("Flink", ("flink", "jobmanager"), "#cc79a7"),
)
FAULT_COLOURS = ("#d55e00", "#0072b2", "#009e73", "#555555")


class Picture:
    def __init__(self):
        self.shapes = []
        self.y = 0

    def add(self, tag, body="", **attributes):
        pairs = " ".join(f'{key.replace("_", "-")}="{_short(value)}"' for key, value in attributes.items())
        self.shapes.append(f"<{tag} {pairs}>{escape(body)}</{tag}>")

    def panel(self, title, legend, rows, most):
        """Draws the frame of the rows that follow, and returns the pixels for each unit."""
        self.add("text", title, x=20, y=self.y + 30, font_size=15, font_weight="bold")
        for i, (name, colour) in enumerate(legend):
            self.add("rect", x=LEFT + 140 * i, y=self.y + 44, width=12, height=12, fill=colour)
            self.add("text", name, x=LEFT + 140 * i + 18, y=self.y + 55)
        self.y += 68
        step = next(step for step in (1, 2, 5, 10, 20, 50, 100, 1000) if most <= 10 * step)
        ticks = range(0, int(most) + step + 1, step)
        scale, bottom = SPAN / ticks[-1], self.y + ROW * rows
        for tick in ticks:
            self.add("path", d=f"M{LEFT + tick * scale:.1f} {self.y}V{bottom}", stroke="#dddddd")
            self.add("text", str(tick), x=LEFT + tick * scale, y=bottom + 16, text_anchor="middle")
        return scale

    def row(self, label):
        """Returns the height of its middle."""
        self.y += ROW
        self.add("text", label, x=LEFT - 10, y=self.y - ROW / 2 + 4, text_anchor="end")
        return self.y - ROW / 2


def svg(runs):
    picture = Picture()
    for draw, chosen in ((_cpu, [r for r in runs if not r["faults"]]), (_faults, [r for r in runs if r["faults"]])):
        if chosen:
            draw(picture, chosen)
            picture.y += 30
    size = f'viewBox="0 0 {WIDTH} {picture.y}" font-family="sans-serif" font-size="13"'
    paper = '<rect width="100%" height="100%" fill="white"/>'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {size}>', paper, *picture.shapes, "</svg>"])


def _cpu(picture, runs):
    """A run that fell behind did less work than it was given, so its cost says nothing."""
    groups = tables.by_variant(run for run in runs if run["sustained"])
    totals = {variant: [tables.cpu_per_million(run) for run in group] for variant, group in groups.items()}
    title = "CPU seconds for a million events (bar: the median run; ticks: every run that kept up)"
    legend = [(name, colour) for name, _, colour in LAYERS]
    scale = picture.panel(title, legend, len(groups), max(map(max, totals.values()), default=1))
    for variant in sorted(groups, key=lambda variant: median(totals[variant])):
        middle = sorted(groups[variant], key=tables.cpu_per_million)[len(groups[variant]) // 2]
        y, x = picture.row(tables.label(middle)), LEFT
        for _, names, colour in LAYERS:
            width = tables.cpu_per_million(middle, *names) * scale
            picture.add("rect", x=x, y=y - 8, width=width, height=16, fill=colour)
            x += width
        for total in totals[variant]:
            picture.add("path", d=f"M{LEFT + total * scale:.1f} {y - 11}v22", stroke="black")
        picture.add("text", f"{tables.cpu_per_million(middle):.2f}", x=LEFT + max(totals[variant]) * scale + 8, y=y + 4)


def _faults(picture, runs):
    faults = [fault for run in runs for fault in run["faults"]]
    kinds = dict(zip(dict.fromkeys(fault["kind"] for fault in faults), FAULT_COLOURS))
    most = max(fault["freshness_ms"] or 0 for fault in faults) / 1000
    title = "Seconds from a window's end to its result, when one machine fails at that moment"
    scale = picture.panel(title, kinds.items(), len(runs), most)
    for run in runs:
        y = picture.row(tables.label(run))
        for fault in run["faults"]:
            if fault["freshness_ms"] is not None:
                x, lane = LEFT + fault["freshness_ms"] / 1000 * scale, list(kinds).index(fault["kind"])
                picture.add("circle", cx=x, cy=y - 6 + 4 * lane, r=4, fill=kinds[fault["kind"]], opacity=0.8)
        lacking = sum(fault["freshness_ms"] is None for fault in run["faults"])
        if lacking:
            picture.add("text", f"{lacking}: none", x=LEFT + SPAN + 6, y=y + 4)


def _short(value):
    return round(value, 1) if isinstance(value, float) else value
