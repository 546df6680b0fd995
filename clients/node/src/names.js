// A string that was cut from a longer one keeps all of that alive, such as a request's whole body. So the buffer holds copies.

const MOST_NAMES = 10_000;

/** @type {Map<string, string>} recent copies, each under itself */
const copies = new Map();

/** @param {string} name well formed, so that UTF-8 keeps it as it is */
export function ownCopy(name) {
  let copy = copies.get(name);
  if (copy === undefined) {
    if (copies.size >= MOST_NAMES) copies.clear();
    copy = Buffer.from(name).toString();
    copies.set(copy, copy);
  }
  return copy;
}
