// All that selects a view lies in the address's fragment, so that every view has a link.
//
//   at        the window that is shown; without it or a range, the page is live
//   end       the charts' last window, if that is not `at`
//   from, to  a range of windows that is summed into one answer

export const VIEWS = { overview: "Overview", trees: "Merge trees", nodes: "Nodes" };
export const SPANS_MS = { "5m": 3e5, "15m": 9e5, "1h": 36e5, "6h": 216e5, "24h": 864e5 };
export const LIVE = { at: null, end: null, from: null, to: null };

export function currentLink() {
  const fields = new URLSearchParams(location.hash.slice(1));
  const number = (name) => (/^\d{1,11}$/.test(fields.get(name)) ? Number(fields.get(name)) : null);
  const oneOf = (name, choices) =>
    Object.hasOwn(choices, fields.get(name)) ? fields.get(name) : null;
  const [from, to] = [number("from"), number("to")];
  const ranged = from !== null && to !== null && from <= to;
  return {
    view: oneOf("view", VIEWS),
    span: oneOf("span", SPANS_MS),
    ...LIVE,
    ...(ranged ? { from, to } : { at: number("at"), end: number("end") }),
    q: fields.get("q"),
    merchant: fields.get("merchant"),
    region: fields.get("region"),
  };
}

export const viewLink = (view) => ({ view: view === "overview" ? null : view });

/** The current link with some fields changed. Null removes one. */
export function linkTo(changes) {
  const fields = Object.entries({ ...currentLink(), ...changes });
  return `#${new URLSearchParams(fields.filter(([, value]) => value !== null && value !== ""))}`;
}

export function go(changes) {
  location.hash = linkTo(changes);
}

/** For small moves, which should not each take a press of the back button to undo. */
export function adjust(changes) {
  location.replace(linkTo(changes));
}
