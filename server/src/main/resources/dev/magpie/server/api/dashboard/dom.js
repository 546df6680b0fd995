// Names come from outside, so nothing here ever parses markup: a string is always a text node.

/**
 * @template {string} Id
 * @param {Id} id
 */
export const byId = (id) =>
  /** @type {Id extends keyof Controls ? Controls[Id] : HTMLElement} */ (
    document.getElementById(id)
  );

const flatten = (children) =>
  children.flat(Infinity).filter((child) => child != null && child !== false && child !== "");

function setAttribute(element, name, value) {
  // The page's policy forbids the style attribute, but not the object model.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

function build(create, selector, children) {
  const [tag, ...classes] = selector.split(".");
  const element = create(tag);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null && value !== false) setAttribute(element, name, value);
  }
  classes.filter(Boolean).forEach((name) => element.classList.add(name));
  element.append(...flatten(children));
  return element;
}

/** As in h("td.number", {title: "optional attributes"}, "text", children). */
export const h = (selector, ...children) =>
  build((tag) => document.createElement(tag), selector, children);

export const svg = (selector, ...children) =>
  build((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag), selector, children);

/** Gives the parent these children. It changes only what differs, so focus and selection stay. */
export function show(parent, ...children) {
  const wanted = flatten(children).map((child) =>
    child instanceof Node ? child : new Text(child),
  );
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.isEqualNode(next)) return;
    else if (old.nodeName !== next.nodeName || old instanceof Text) old.replaceWith(next);
    else {
      for (const name of old.getAttributeNames()) {
        if (!next.hasAttribute(name)) old.removeAttribute(name);
      }
      for (const { name, value } of next.attributes) setAttribute(old, name, value);
      show(old, [...next.childNodes]);
    }
  });
}

/**
 * The same for children that move. Elements are reused by their place, so the focus must follow its
 * `data-key`. If that is gone, the parent takes the focus if it can.
 * @type {(parent: HTMLElement, ...children: unknown[]) => void}
 */
export function showKeepingFocus(parent, ...children) {
  const links = () => [...parent.querySelectorAll("a")];
  const focused = links().find((link) => link === document.activeElement)?.dataset.key;
  show(parent, children);
  if (focused === undefined) return;
  const same = links().find((link) => link.dataset.key === focused);
  if (!same) links().forEach((link) => link.blur());
  (same ?? parent).focus({ preventScroll: true });
}

/** Spells out what would be invisible, or would reorder the text around it. */
export const visible = (name) =>
  name.replace(
    /[\p{C}\p{Default_Ignorable_Code_Point}]|[^\S ]|^ | $| (?= )/gu,
    (hidden) => `‹${hidden.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}›`,
  );

export const nameOf = (name) => h("bdi.name", { title: visible(name) }, visible(name));

/** @type {(kind: string, text?: string) => HTMLElement} */
export const chip = (kind, text = kind.replace("-", " ")) => h(`span.chip.${kind}`, text);

export const empty = (text) => h("p.empty", text);

export const tile = (label, value, note, kind = "") =>
  h(`div.card.tile.${kind}`, h("h2", label), h("strong", value), h("p", note));

/** Each column is a title and, if it needs any, the classes of its cells. */
export const table = (columns, ...sections) =>
  h(
    "table",
    h(
      "thead",
      h(
        "tr",
        columns.map(([title, kind = ""]) => h(`th.${kind}`, { scope: "col" }, title)),
      ),
    ),
    sections,
  );

export const row = (columns, cells, kind = "") =>
  h(
    `tr.${kind}`,
    columns.map(([, cellKind = ""], i) => h(`td.${cellKind}`, cells[i])),
  );
