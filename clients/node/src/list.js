// The list of frequent names that a node sends in pieces.
import { ID_BYTES, Reader } from "./bytes.js";
import { spell } from "./labels.js";

/** @typedef {{listId: string, index: number, content: Buffer}} Piece the id is in hexadecimal digits */

const NO_LIST = "00".repeat(ID_BYTES);
const MERCHANTS_IN_PIECE = 1024;
const MOST_PIECES = 32;
/** A node may go on offering a retired list for a moment. If that lasts, the list is live after all. */
const OFFERS_TO_IGNORE = 32;

/**
 * @param {Reader} reader
 * @returns {Piece}
 */
export function readPiece(reader) {
  const [listId, index] = [reader.take(ID_BYTES).toString("hex"), reader.atMost(MOST_PIECES - 1), reader.unsigned()];
  return { listId, index, content: reader.sized() };
}

/** The pieces so far of one list, as the rank of each name. */
export class NameList {
  pieces = 0;
  /** @type {Map<string, number>} */
  regions = new Map();
  /** @type {Map<string, number>} */
  merchants = new Map();
  /** @type {Map<string, number>} */
  tuples = new Map();
  #tupleCount = 0;
  #regionCount = 0;
  #merchantCount = 0;

  constructor(id = NO_LIST) {
    this.id = id;
  }

  /** @param {Reader} reader */
  extend(reader) {
    const regions = reader.list(() => reader.text());
    const tuples = reader.list(() => spell(reader.list(() => [reader.text(), reader.text()])));
    const merchants = readNames(reader, reader.atMost(MERCHANTS_IN_PIECE));
    for (const region of regions) this.regions.set(region, this.#regionCount++);
    for (const merchant of merchants) this.merchants.set(merchant, this.#merchantCount++);
    for (const tuple of tuples) this.tuples.set(tuple, this.#tupleCount++);
    this.pieces++;
  }
}

/** The list that new batches use. It is their group's, so it outlasts connections. */
export class HeldList {
  names = new NameList();
  #retiredId = NO_LIST;
  #offersToIgnore = 0;

  /**
   * The first piece of another list replaces this one. Any other that does not continue it is ignored.
   * @param {Piece[]} pieces
   */
  take(pieces) {
    if (pieces[0]?.listId === this.#retiredId && this.#offersToIgnore > 0) {
      this.#offersToIgnore--;
      return;
    }
    for (const piece of pieces) {
      const names = piece.index === 0 && piece.listId !== this.names.id ? new NameList(piece.listId) : this.names;
      if (piece.listId !== names.id || piece.index !== names.pieces) continue;
      names.extend(new Reader(piece.content));
      this.names = names;
    }
  }

  /** @param {string} listId */
  retire(listId) {
    [this.#retiredId, this.#offersToIgnore] = [listId, OFFERS_TO_IGNORE];
    if (listId === this.names.id) this.names = new NameList();
  }
}

/**
 * @param {Reader} reader
 * @param {number} count
 */
function readNames(reader, count) {
  if (count === 0) return [];
  const [prefix, least, width] = [reader.sized(), reader.unsigned(), reader.atMost(8)];
  const lengths = reader.column(count, width).map((more) => least + more);
  const total = lengths.reduce((sum, length) => sum + length);
  const rests = new Reader(reader.unsigned() ? Buffer.from(reader.take(Math.ceil(total / 2)).toString("hex")) : reader.take(total));
  // The prefix may end within a character.
  return lengths.map((length) => Buffer.concat([prefix, rests.take(length)]).toString());
}
