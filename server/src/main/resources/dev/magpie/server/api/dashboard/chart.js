// A time chart, drawn by uPlot: lines with their bounds as bands, over the marks of troubled windows.

import { byId, chip, h, show } from "./dom.js";
import { clock, day, period } from "./format.js";
import { LIVE, go } from "./link.js";
import { live, overdueMs } from "./live.js";
import { marksOfPoint } from "./scene.js";

const RIBBON_PX = 6;
const AXIS_PX = 54;
const HALF_LABEL_PX = 26;
const SHORTEST_DRAG_PX = 5;
const TICKS_S = [
  1, 5, 10, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400,
];

const probe = document.body.appendChild(h("span", { hidden: "" }));
const colours = new Map();

/** A canvas cannot read the style sheet's variables, so an element resolves them. */
function colour(name, opacity = 1) {
  const key = `${document.documentElement.dataset.theme} ${name}`;
  if (!colours.has(key)) {
    probe.style.color = `var(--${name}-fill, var(--${name}))`;
    colours.set(
      key,
      getComputedStyle(probe)
        .color.match(/[\d.]+/g)
        .slice(0, 3)
        .join(" "),
    );
  }
  return `rgb(${colours.get(key)} / ${opacity})`;
}

function axis(more) {
  return {
    font: `11px ${getComputedStyle(document.body).fontFamily}`,
    stroke: () => colour("muted"),
    grid: { stroke: () => colour("line", 0.7), width: 1 },
    ticks: { show: false },
    ...more,
  };
}

function timeLabel(ms, stepMs) {
  if (clock(ms) === "00:00:00") return day(ms);
  return stepMs < 60_000 ? clock(ms) : clock(ms).slice(0, 5);
}

/** Since the pointer last moved. */
let hasScrolled = false;

const SCALES = {
  zero: { range: (plot, min, max) => [0, max * 1.15 || 1] },
  close: {
    range: (plot, min, max) =>
      max
        ? [Math.max(0, min - (max - min) / 4 - max / 100), max + (max - min) / 4 + max / 100]
        : [0, 1],
  },
  log: { distr: 3, range: (plot, min, max) => (max ? [min / 1.6, max * 1.6] : [1, 10]) },
};

export class Chart {
  #options;
  #plot;
  #observer;
  #scene;
  #points = [];
  #values = [];
  #drawn = "";

  /**
   * A line is {label, colour, read}, where read(point) gives {value, lower, upper} or nothing.
   * describe(such a value) gives the tooltip's cells. scale is a key of SCALES.
   */
  constructor(host, options) {
    this.#options = options;
    const { lines, height, scale, format, label } = options;
    host.setAttribute("role", "img");
    host.setAttribute("aria-label", label);
    const edge = { width: 0, points: { show: false } };
    this.#plot = new uPlot(
      {
        width: host.clientWidth,
        height,
        ms: 1,
        padding: [8, 14, 0, 0],
        legend: { show: false },
        cursor: {
          y: false,
          points: { show: false },
          sync: { key: "time" },
          drag: { setScale: false, dist: SHORTEST_DRAG_PX },
        },
        scales: { x: { range: () => this.#timeRange() }, y: SCALES[scale] },
        axes: [
          axis({
            size: options.ribbon ? 34 : 22,
            gap: options.ribbon ? 16 : 5,
            space: options.ribbon ? 90 : 64,
            grid: { show: false },
            incrs: TICKS_S.map((s) => s * 1000),
            values: (plot, ticks, index, space, stepMs) =>
              ticks.map((ms) =>
                plot.width - AXIS_PX - plot.valToPos(ms, "x") < HALF_LABEL_PX
                  ? null
                  : timeLabel(ms, stepMs),
              ),
          }),
          axis({
            size: AXIS_PX,
            space: 26,
            ...(scale === "log" && {
              splits: (plot, index, min, max) => decades(min, max),
              filter: (plot, ticks) => ticks,
            }),
            values: (plot, ticks) => ticks.map(format),
          }),
        ],
        series: [
          {},
          ...lines.flatMap((line) => [
            {
              stroke: () => colour(line.colour),
              fill: options.filled ? () => colour(line.colour, 0.08) : undefined,
              width: 1.5,
              points: { show: false, size: 4, fill: () => colour(line.colour), filter: loners },
            },
            { ...edge },
            { ...edge },
          ]),
        ],
        bands: lines.map((line, i) => ({
          series: [3 * i + 3, 3 * i + 2],
          fill: () => colour(line.colour, 0.22),
        })),
        hooks: { drawAxes: [() => this.#drawMarks()], setCursor: [() => this.#showTooltip()] },
      },
      [[], ...lines.flatMap(() => [[], [], []])],
      host,
    );
    this.#listen(this.#plot.over);
    this.#observer = new ResizeObserver(
      () => host.clientWidth && this.#plot.setSize({ width: host.clientWidth, height }),
    );
    this.#observer.observe(host);
  }

  draw(scene, points = scene.charts.points) {
    this.#scene = scene;
    const picture = JSON.stringify([
      this.#timeRange(),
      scene.link.at,
      points.map((point) => [point.to, point.upper, point.redated_events]),
      live.delaysMs.size,
      overdueMs() > 0,
      document.documentElement.dataset.theme,
    ]);
    if (picture === this.#drawn) return;
    this.#drawn = picture;
    // A gap gets a point without values, so that no line is drawn across it.
    this.#points = points.flatMap((point, i) =>
      i > 0 && points[i - 1].to + 1 < point.from
        ? [{ gap: true, start_ms: points[i - 1].end_ms, end_ms: point.start_ms }, point]
        : [point],
    );
    this.#values = this.#options.lines.map((line) =>
      this.#points.map((point) => (point.gap ? null : line.read(point))),
    );
    const floor = this.#options.scale === "log" ? 1 : 0;
    this.#plot.setData([
      this.#points.map((point) => (point.start_ms + point.end_ms) / 2),
      ...this.#values.flatMap((values) =>
        ["value", "lower", "upper"].map((field) =>
          values.map((at) => (at ? Math.max(floor, at[field]) : null)),
        ),
      ),
    ]);
  }

  destroy() {
    this.#observer.disconnect();
    this.#plot.destroy();
    byId("tooltip").hidden = true;
  }

  /**
   * While results are overdue, a live chart moves on without them and shows the hole.
   * @returns {[number, number]}
   */
  #timeRange() {
    if (!this.#scene) return [0, 1];
    const { drawn: range, layout, isLive } = this.#scene;
    const late = isLive
      ? Math.min(Math.ceil(overdueMs() / layout.window_ms), range.to - range.from)
      : 0;
    return [range.from * layout.window_ms, (range.to + 1 + late) * layout.window_ms];
  }

  #drawMarks() {
    if (!this.#scene) return;
    const { ctx, bbox } = this.#plot;
    const px = devicePixelRatio;
    const x = (ms) =>
      Math.round(
        Math.min(bbox.left + bbox.width, Math.max(bbox.left, this.#plot.valToPos(ms, "x", true))),
      );
    const paint = ({ start_ms, end_ms }, style, top = bbox.top, height = bbox.height, gap = 0) => {
      const width = x(end_ms) - x(start_ms);
      ctx.fillStyle = style;
      ctx.fillRect(x(start_ms), top, Math.max(2 * px, width - (width > 5 * px ? gap : 0)), height);
    };
    const mark = (during, kind) => {
      if (kind) paint(during, colour(kind, 0.2));
      if (this.#options.ribbon) {
        paint(
          during,
          kind ? colour(kind) : colour("complete", 0.45),
          bbox.top + bbox.height + 4 * px,
          RIBBON_PX * px,
          2 * px,
        );
      }
    };
    ctx.save();
    this.#points
      .filter((point) => !point.gap)
      .forEach((point) => mark(point, marksOfPoint(point)[0]));
    const { link, layout, isLive } = this.#scene;
    if (isLive && overdueMs()) {
      mark(
        { start_ms: (live.latest + 1) * layout.window_ms, end_ms: this.#timeRange()[1] },
        "delayed",
      );
    }
    if (link.at !== null) {
      const [left, right] = [link.at, link.at + 1].map((window) => x(window * layout.window_ms));
      ctx.strokeStyle = colour("text", 0.7);
      ctx.lineWidth = px;
      ctx.strokeRect(left - px / 2, bbox.top - px / 2, right - left + px, bbox.height + px);
    }
    ctx.restore();
  }

  #showTooltip() {
    const { over, cursor } = this.#plot;
    if (hasScrolled || !over.matches(":hover")) return;
    const tooltip = byId("tooltip");
    const point = this.#points[cursor.idx];
    tooltip.hidden = !point || point.gap;
    if (tooltip.hidden) return;
    const rows = this.#options.lines.map((line, i) => {
      const at = this.#values[i][cursor.idx];
      const [value, bounds] = at ? this.#options.describe(at, point) : ["none"];
      return [h(`span.key.${line.colour}`, line.label), h("b", value), h("span.muted", bounds)];
    });
    show(
      tooltip,
      h(
        "p",
        period(point),
        marksOfPoint(point).map((kind) => chip(kind)),
      ),
      rows.reverse(),
    );
    const box = over.getBoundingClientRect();
    const pointer = box.left + cursor.left;
    const fits = pointer + tooltip.offsetWidth + 32 < innerWidth;
    tooltip.style.left = `${Math.max(4, fits ? pointer + 14 : pointer - 14 - tooltip.offsetWidth)}px`;
    tooltip.style.top = `${Math.min(box.top, innerHeight - tooltip.offsetHeight - 4)}px`;
  }

  #listen(over) {
    const windowAt = (event) => {
      const { range, layout } = this.#scene;
      const ms = this.#plot.posToVal(event.clientX - over.getBoundingClientRect().left, "x");
      return Math.max(
        range.from,
        Math.min(Math.floor(ms / layout.window_ms), range.to, live.latest),
      );
    };
    const release = (down, up) => {
      // After uPlot's own handler, which would draw the selection again.
      setTimeout(() =>
        uPlot
          .sync("time")
          .plots.forEach((plot) => plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false)),
      );
      const [from, to] = [windowAt(down), windowAt(up)].sort((a, b) => a - b);
      if (from < to && Math.abs(up.clientX - down.clientX) >= SHORTEST_DRAG_PX)
        go({ ...LIVE, from, to });
      else
        go({
          ...LIVE,
          at: from,
          end: this.#scene.link.from === null ? this.#scene.range.to : null,
        });
    };
    over.addEventListener("mousedown", (down) => {
      if (down.button === 0)
        document.addEventListener("mouseup", (up) => release(down, up), { once: true });
    });
    over.addEventListener("mouseleave", () => (byId("tooltip").hidden = true));
  }
}

/** Values without a neighbour, which a line alone would not show. */
function loners(plot, series) {
  const values = plot.data[series];
  const alone = [...values.keys()].filter(
    (i) => values[i] != null && values[i - 1] == null && values[i + 1] == null,
  );
  return alone.length ? alone : null;
}

function decades(min, max) {
  const all = Array.from({ length: 13 }, (_, power) => 10 ** power).filter(
    (tick) => tick >= min && tick <= max,
  );
  return all.length
    ? all.filter((tick, i) => all.length < 5 || i % 2 === 0)
    : [Math.sqrt(min * max)];
}

// A finger never leaves a chart as a mouse does.
addEventListener("scroll", () => (byId("tooltip").hidden = hasScrolled = true), true);
addEventListener("mousemove", () => (hasScrolled = false), true);
