// Encodes events in form 6, as docs/design/binary-protocol.md specifies it.
import { widthOf, zigzag } from "./bytes.js";
import { datesOf } from "./clock.js";
import { NameList } from "./list.js";
import { CODED_FORM, FAILED, NO_LABELS, startBatch } from "./wire.js";

/** @import { FrameWriter } from "./bytes.js" */
/** @import { Event, Head } from "./wire.js" */

const SIGNED_STEPS = 1;
const HAS_LABELS = 2;
const HAS_AMOUNTS = 4;
const FLAG_BITS = 3;
const CLASS_BITS = 4;
const MAX_PREFIX_BYTES = 16;
/** In place of a number, for the next name that is spelt out. Numbers lie below it. */
const SINGLE = 2 ** 15 - 1;
/** Repeated names lengthen the numbers of all listed ones, so they must spare one event in so many its name. */
const EVENTS_FOR_EACH_SPARED = 64;
/** A number holds any step between times that are nearer to zero, also in zigzag. */
const NEAR_MS = 2 ** 50;

/**
 * A spooled batch is encoded anew for each try, so the same events without a list must give the same bytes in every release.
 * @param {Head} head
 * @param {number} backlog
 * @param {Event[]} events
 * @param {number} offsetMs turns the monotonic clock into the cluster's time
 * @param {NameList | undefined} held without one it asks for no list
 */
export function encodeCoded(head, backlog, events, offsetMs, held, usesList = true) {
  // Without events it uses no list, so that it cannot be refused for one.
  const used = held && usesList && events.length > 0 ? held : new NameList();
  const out = startBatch(CODED_FORM, head, 256 + 6 * events.length).unsigned(Math.min(backlog, 2 ** 31 - 1));
  if (!held) out.unsigned(0);
  else if (held.id === used.id) out.unsigned(1 + 2 * held.pieces);
  else out.unsigned(2 + 2 * held.pieces).raw(held.id, "hex");

  // The most frequent is the first, and the home.
  const regions = indexesOf(byFrequency(tally(events.map((event) => event.region))));
  out.unsigned(regions.size);
  for (const region of regions.keys()) {
    const rank = used.regions.get(region);
    if (rank === undefined) out.unsigned(0).text(region);
    else out.unsigned(rank + 1);
  }
  out.unsigned(events.length);
  if (events.length > 0) {
    const labelled = events.some(({ details }) => details !== undefined && details.tuple !== NO_LABELS);
    const priced = events.some(({ details }) => details?.unit !== undefined);
    writeTimes(out, datesOf(events, offsetMs), (labelled ? HAS_LABELS : 0) | (priced ? HAS_AMOUNTS : 0));
    const leastUs = events.reduce((least, event) => Math.min(least, event.latencyUs), Infinity);
    writeRice(out.unsigned(leastUs), events.map((event) => event.latencyUs - leastUs));
    writeSparse(out.unsigned(0), events.map((event) => regions.get(event.region) ?? 0), widthOf(regions.size - 1));
    writeSparse(out, events.map((event) => (event.failed ? FAILED : 0)), FLAG_BITS);
    writeNames(out, writeNumbers(out, events.map((event) => event.merchant), used.merchants, EVENTS_FOR_EACH_SPARED));
    if (labelled) writeLabels(out, events.map((event) => event.details?.tuple ?? NO_LABELS), used.tuples);
    if (priced) writeAmounts(out, events);
  }
  return out.raw(used.id, "hex").frame();
}

/** @param {string[]} names */
function tally(names) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const name of names) counts.set(name, (counts.get(name) ?? 0) + 1);
  return counts;
}

/** @param {Map<string, number>} counts */
function byFrequency(counts, least = 1) {
  return [...counts].filter(([, count]) => count >= least).sort((one, other) => other[1] - one[1]).map(([name]) => name);
}

/** @param {string[]} names */
function indexesOf(names) {
  return new Map(names.map((name, index) => [name, index]));
}

/**
 * @param {FrameWriter} out
 * @param {number[]} times
 * @param {number} options
 */
function writeTimes(out, times, options) {
  const steps = times.slice(1).map((timeMs, before) => timeMs - (times[before] ?? 0));
  const signed = steps.some((step) => step < 0);
  out.unsigned(options | (signed ? SIGNED_STEPS : 0)).signed(times[0] ?? 0);
  if (steps.length === 0 || times.every((timeMs) => Math.abs(timeMs) < NEAR_MS)) return writeRice(out, signed ? steps.map(zigzag) : steps);
  const exact = times.slice(1).map((timeMs, before) => BigInt(timeMs) - BigInt(times[before] ?? 0)).map((step) => (signed ? (step << 1n) ^ (step >> 63n) : step));
  const k = lowBitsFor(exact.map(Number));
  return writeSplit(out, k, exact.map((step) => Number(step >> BigInt(k))), () => {
    for (const step of exact) {
      out.bits(Number(BigInt.asUintN(32, step)), Math.min(k, 32));
      out.bits(Number(step >> 32n), Math.max(k - 32, 0));
    }
    out.endColumn();
  });
}

/** @param {number[]} values */
function lowBitsFor(values) {
  return widthOf(Math.max(1, values.reduce((sum, value) => sum + value) / values.length)) - 1;
}

/**
 * @param {FrameWriter} out
 * @param {number[]} values
 */
function writeRice(out, values) {
  if (values.length === 0) return;
  const k = lowBitsFor(values);
  const unit = 2 ** k;
  writeSplit(out, k, values.map((value) => Math.floor(value / unit)), () => out.column(values, k));
}

/**
 * @param {FrameWriter} out
 * @param {number} k
 * @param {number[]} highs the values without their lowest k bits
 * @param {() => void} writeLows
 */
function writeSplit(out, k, highs, writeLows) {
  out.unsigned(k).unsigned(Math.ceil(highs.reduce((sum, high) => sum + high + 1, 0) / 8));
  writeLows();
  for (let high of highs) {
    for (; high >= 16; high -= 16) out.bits(0, 16);
    out.bits(1 << high, high + 1);
  }
  out.endColumn();
}

/**
 * Of the values that are not zero.
 * @param {FrameWriter} out
 * @param {number[]} values
 * @param {number} width
 */
function writeSparse(out, values, width) {
  const gaps = [];
  let gap = 0;
  for (const value of values) {
    if (value !== 0) gaps.push(gap);
    gap = value === 0 ? gap + 1 : 0;
  }
  writeRice(out.unsigned(gaps.length), gaps);
  out.column(values.filter((value) => value !== 0), width);
}

/**
 * Returns the batch's own names or tuples, which must follow.
 * @param {FrameWriter} out
 * @param {string[]} names
 * @param {Map<string, number>} ranks
 * @param {number} eventsForEachSpared
 */
function writeNumbers(out, names, ranks, eventsForEachSpared) {
  const listed = names.map((name) => ranks.get(name) ?? SINGLE);
  const unlisted = names.filter((_, event) => listed[event] === SINGLE);
  const counts = tally(unlisted);
  const repeated = indexesOf(eventsForEachSpared * (unlisted.length - counts.size) >= names.length ? byFrequency(counts, 2) : []);
  const numbers = names.map((name, event) => {
    const number = (listed[event] ?? SINGLE) + repeated.size;
    return number < SINGLE ? number : (repeated.get(name) ?? SINGLE);
  });
  // A class is the place of the top bit, which the extra bits leave out.
  out.unsigned(repeated.size).column(numbers.map((number) => widthOf(number + 1) - 1), CLASS_BITS);
  for (const number of numbers) {
    if (number !== SINGLE) out.bits(number + 1, widthOf(number + 1) - 1);
  }
  out.endColumn();
  return [...repeated.keys(), ...names.filter((_, event) => numbers[event] === SINGLE)];
}

/**
 * @param {FrameWriter} out
 * @param {string[]} tuples
 * @param {Map<string, number>} ranks
 */
function writeLabels(out, tuples, ranks) {
  // Repeats lengthen each listed number by about a bit.
  const longest = tuples.reduce((most, tuple) => Math.max(most, tuple.length), 0);
  for (const tuple of writeNumbers(out, tuples, ranks, 8 * longest)) out.raw(tuple, "latin1");
}

/**
 * @param {FrameWriter} out
 * @param {Event[]} events
 */
function writeAmounts(out, events) {
  const priced = events.filter((event) => event.details?.unit !== undefined);
  const units = indexesOf([...new Set(priced.map((event) => event.details?.unit ?? ""))]);
  out.unsigned(units.size);
  for (const unit of units.keys()) out.text(unit);
  out.column(events.map(({ details }) => (details?.unit === undefined ? 0 : 1 + (units.get(details.unit) ?? 0))), widthOf(units.size));
  writeRice(out, priced.map((event) => event.details?.amount ?? 0));
}

/**
 * @param {FrameWriter} out
 * @param {string[]} texts
 */
function writeNames(out, texts) {
  if (texts.length === 0) return;
  // With one character for each byte of UTF-8.
  const names = texts.map((text) => (Buffer.byteLength(text) === text.length ? text : Buffer.from(text).toString("latin1")));
  let prefix = names[0]?.slice(0, MAX_PREFIX_BYTES) ?? "";
  for (const name of names) {
    while (!name.startsWith(prefix)) prefix = prefix.slice(0, -1);
  }
  const lengths = names.map((name) => name.length);
  const least = Math.min(...lengths);
  const width = widthOf(Math.max(...lengths) - least);
  out.unsigned(prefix.length).raw(prefix, "latin1").unsigned(least - prefix.length).unsigned(width);
  out.column(lengths.map((length) => length - least), width);
  const rests = names.map((name) => name.slice(prefix.length)).join("");
  if (/^[0-9a-f]*$/.test(rests)) out.unsigned(1).raw(rests.length % 2 ? rests + "0" : rests, "hex");
  else out.unsigned(0).raw(rests, "latin1");
}
