import { byId, empty, h, nameOf, row, show, table, visible } from "./dom.js";
import { doubtfulIn, interval, isWhole, share, tenths, whole } from "./format.js";
import { CLOSED, linkTo } from "./link.js";

const COLUMNS = [
  ["#", "rank"],
  ["Merchant", "merchant"],
  ["Requests", "number"],
  ["Interval", "number.wide.muted"],
  ["Share", "number"],
  ["Change", "number.change"],
  ["Certain", "certain"],
];

/**
 * It claims a direction only if the two intervals prove one.
 * @param {Bounds & {count: number}} now
 * @param {Scene} scene
 * @param {(Bounds & {count: number}) | undefined} before
 */
function change(now, { answer, previous }, before) {
  if (!previous) return h("span.muted", "–");
  if (String(previous.missing_shards) !== String(answer.missing_shards)) {
    return h("span.muted", { title: "The two windows cover different shards" }, "n/a");
  }
  if ([previous, answer].some((one) => one.cut_short || one.came_late)) {
    return h("span.muted", { title: "One of the two windows was cut short" }, "n/a");
  }
  if (!before || (before.upper === 0 && now.lower > 0))
    return h(
      now.lower > previous.unlisted_upper ? "span.large" : "span.muted",
      { title: `At most ${whole(previous.unlisted_upper)} were counted in the window before` },
      "new",
    );
  const [least, most] = [now.lower - before.upper, now.upper - before.lower];
  const title = `Changed by ${least === most ? whole(least) : `between ${whole(least)} and ${whole(most)}`}`;
  if (least <= 0 && most >= 0) return h("span.muted", { title }, least === most ? "0" : "≈");
  const ratio = Math.abs(now.count - before.count) / Math.max(1, before.count);
  return h(
    `span.${ratio < 0.25 ? "muted" : "large"}`,
    { title },
    `${least > 0 ? "▲" : "▼"} ${ratio < 10 ? tenths(ratio) : `${whole(ratio + 1)}×`}`,
  );
}

/**
 * The total is exact, so the listed merchants' bounds also bound the rest.
 * @param {Answer} answer
 */
function restOf(answer) {
  const { events, top_merchants } = answer;
  const without = (field, total = events) =>
    Math.max(
      0,
      top_merchants.reduce((rest, merchant) => rest - merchant[field], total),
    );
  return { count: without("count"), lower: without("upper", events - doubtfulIn(answer)), upper: without("lower") };
}

/** The interval around the count. Its two ends in full would leave no room for names. */
const margins = ({ count, lower, upper }, answer) =>
  lower === upper ? interval({ lower, upper }, answer) : `−${whole(count - lower)} +${whole(upper - count)}`;

const figures = (counts, answer) => [
  [whole(counts.count), counts.lower < counts.upper && h("small.narrow", margins(counts))],
  h("span", { title: interval(counts, answer) }, margins(counts, answer)),
  share(counts.count / answer.events),
];

/** Drawn behind the name: firm up to the lower bound, and faint from there to the upper. */
function bar({ lower, upper }, largest) {
  const width = (count) => `${((100 * count) / largest).toFixed(1)}%`;
  return h("span.bar", { style: `--lower:${width(lower)};--upper:${width(upper)}` });
}

/**
 * A pasted name often brings a space or an invisible character along.
 * @param {string | null} search
 */
const nameIn = (search) => (search ?? "").replace(/^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu, "");

/** @param {Scene} scene */
function ranking(scene) {
  const { answer, previous, link } = scene;
  if (!answer) return empty(scene.error ? "No answer." : "Loading…");
  if (answer.events === 0) return empty("No requests were counted in this time.");
  const before = new Map(previous?.top_merchants.map((merchant) => [merchant.merchant, merchant]));
  const sought = nameIn(link.q);
  const wanted = sought.toLowerCase();
  const largest = Math.max(...answer.top_merchants.map((merchant) => merchant.upper));
  const open = (merchant, text, tabindex) =>
    h("a", { href: linkTo({ ...CLOSED, merchant }), tabindex, "data-merchant": merchant }, text);
  const rows = [...answer.top_merchants.entries()]
    .filter(([, { merchant }]) =>
      [merchant, visible(merchant)].some((name) => name.toLowerCase().includes(wanted)),
    )
    .map(([rank, now], shown) =>
      row(
        COLUMNS,
        [
          rank + 1,
          // The list is one stop for the Tab key. J, K and the arrows move within it.
          open(now.merchant, [bar(now, largest), nameOf(now.merchant)], shown === 0 ? 0 : -1),
          ...figures(now, answer),
          change(now, scene, before.get(now.merchant)),
          now.certain
            ? h(
                "span.yes",
                { role: "img", "aria-label": "certain", title: "Proven to be in the top 100 of the included shards" },
                "✓",
              )
            : h(
                "span.maybe",
                {
                  role: "img",
                  "aria-label": "not certain",
                  title: "An unlisted merchant may be larger",
                },
                "?",
              ),
        ],
        now.merchant === link.merchant ? "chosen" : "",
      ),
    );
  const unlisted = h(
    "tr",
    h(
      "td.empty",
      { colspan: COLUMNS.length },
      rows.length > 0 ? `Or do you mean a merchant named just “${visible(sought)}”? ` : `“${visible(sought)}” is not in the top 100. `,
      open(sought, "Look up this exact name"),
    ),
  );
  const isListed = answer.top_merchants.some(({ merchant }) => merchant === sought);
  const rest = restOf(answer);
  const restLabel = [
    "Everything else",
    h("small", `none above ${whole(answer.unlisted_upper)}${isWhole(answer) ? "" : " as included"}`),
  ];
  return table(
    COLUMNS,
    h("tbody", rows, sought && !isListed && unlisted),
    h(
      "tfoot",
      row(COLUMNS, [
        "",
        restLabel,
        ...figures(rest, answer),
        change(rest, scene, previous && restOf(previous)),
      ]),
    ),
  );
}

/** @param {Scene} scene */
export function drawMerchants(scene) {
  if (document.activeElement !== byId("search")) byId("search").value = scene.link.q ?? "";
  const focused = document.activeElement.getAttribute("data-merchant");
  show(byId("ranking"), ranking(scene));
  if (focused === null) return;
  // Rows are reused, so the focus must follow its merchant, or Enter would open another.
  const links = [...byId("ranking").querySelectorAll("a")];
  const moved = links.find(({ dataset }) => dataset.merchant === focused);
  if (moved) moved.focus({ preventScroll: true });
  else links.forEach((link) => link.blur());
}
