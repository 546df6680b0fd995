// The numbers, texts and columns of the binary protocol.

export const ID_BYTES = 8;

const LENGTH_BYTES = 4;
const MAX_UNSIGNED_BYTES = 10;
/** So many bits, and the seven that may be waiting, fit an integer of 31 bits. */
const BITS_AT_ONCE = 24;

/**
 * How many bits it takes.
 * @param {number} value
 */
export function widthOf(value) {
  return value < 2 ** 32 ? 32 - Math.clz32(value) : 64 - Math.clz32(value / 2 ** 32);
}

/** @param {number} value under 2^52 from zero */
export function zigzag(value) {
  return value < 0 ? -2 * value - 1 : 2 * value;
}

/** Writes one frame. */
export class FrameWriter {
  #bytes;
  #at = LENGTH_BYTES;
  // Those of a column that do not fill a byte yet.
  #waitingBits = 0;
  #waitingCount = 0;

  /** @param {number} expectedBytes */
  constructor(expectedBytes) {
    this.#bytes = Buffer.allocUnsafe(LENGTH_BYTES + expectedBytes);
  }

  /** @param {number} value */
  unsigned(value) {
    this.#reserve(MAX_UNSIGNED_BYTES);
    for (; value > 0x7f; value = Math.floor(value / 0x80)) this.#bytes[this.#at++] = value | 0x80;
    this.#bytes[this.#at++] = value;
    return this;
  }

  /**
   * Writes a difference, which may be too large for a number to hold exactly.
   * @param {number} value
   */
  signed(value, minus = 0) {
    const step = value - minus;
    return Math.abs(step) < 2 ** 52 ? this.unsigned(zigzag(step)) : this.large(BigInt(value) - BigInt(minus));
  }

  /** @param {bigint} value signed, and at least 2^52 from zero */
  large(value) {
    const bits = (value << 1n) ^ (value >> 63n);
    // The lowest 28 bits, with a fifth byte that only makes the fourth say that more follow.
    this.unsigned(Number(BigInt.asUintN(28, bits)) + 2 ** 28);
    this.#at--;
    return this.unsigned(Number(bits >> 28n));
  }

  /** @param {string} name */
  text(name) {
    return this.unsigned(Buffer.byteLength(name)).raw(name, "utf8");
  }

  /**
   * @param {string} text
   * @param {"utf8" | "latin1" | "hex"} encoding
   */
  raw(text, encoding) {
    this.#reserve(3 * text.length);
    this.#at += this.#bytes.write(text, this.#at, encoding);
    return this;
  }

  /**
   * Adds the lowest bits of a value to a column.
   * @param {number} value
   * @param {number} width
   */
  bits(value, width) {
    if (width > BITS_AT_ONCE) {
      this.bits(value, BITS_AT_ONCE);
      this.bits(Math.floor(value / 2 ** BITS_AT_ONCE), width - BITS_AT_ONCE);
      return;
    }
    this.#reserve(4);
    let bits = this.#waitingBits | ((value & ((1 << width) - 1)) << this.#waitingCount);
    let count = this.#waitingCount + width;
    for (; count >= 8; count -= 8, bits >>>= 8) this.#bytes[this.#at++] = bits;
    this.#waitingBits = bits;
    this.#waitingCount = count;
  }

  endColumn() {
    this.bits(0, -this.#waitingCount & 7);
    return this;
  }

  /**
   * @param {number[]} values
   * @param {number} width
   */
  column(values, width) {
    if (width > 0) for (const value of values) this.bits(value, width);
    return this.endColumn();
  }

  frame() {
    this.#bytes.writeUInt32BE(this.#at - LENGTH_BYTES);
    return this.#bytes.subarray(0, this.#at);
  }

  /** @param {number} count */
  #reserve(count) {
    if (this.#bytes.length - this.#at < count) this.#bytes = Buffer.concat([this.#bytes], 2 * this.#bytes.length + count);
  }
}

/** Throws for bytes that make no sense. */
export class Reader {
  #payload;
  #at = 0;

  /** @param {Buffer} payload */
  constructor(payload) {
    this.#payload = payload;
  }

  hasMore() {
    return this.#at < this.#payload.length;
  }

  /** @param {number} count */
  take(count) {
    return this.#payload.subarray(this.#skip(count), this.#at);
  }

  rest() {
    return this.take(this.#payload.length - this.#at);
  }

  unsigned() {
    for (let value = 0, weight = 1; weight < 2 ** 64; weight *= 0x80) {
      const byte = this.#payload.readUInt8(this.#skip(1));
      value += (byte & 0x7f) * weight;
      if (byte < 0x80) return value;
    }
    throw new Error("it sent a number of over 64 bits");
  }

  optionalUnsigned() {
    return this.hasMore() ? this.unsigned() : 0;
  }

  /** @param {number} most */
  atMost(most) {
    const value = this.unsigned();
    if (value > most) throw new Error("it sent a number that is out of range");
    return value;
  }

  signed() {
    const value = this.unsigned();
    return value % 2 ? -(value + 1) / 2 : value / 2;
  }

  sized() {
    return this.take(this.unsigned());
  }

  text() {
    return this.sized().toString();
  }

  optionalText() {
    return this.hasMore() ? this.text() : "";
  }

  /**
   * @template T
   * @param {() => T} item
   */
  list(item, length = this.unsigned()) {
    return Array.from({ length }, item);
  }

  /**
   * @param {number} length
   * @param {number} width at most 8
   */
  column(length, width) {
    const bytes = this.take(Math.ceil((length * width) / 8));
    return Array.from({ length }, (_, index) => {
      const at = (index * width) >> 3;
      return (((bytes[at] ?? 0) | ((bytes[at + 1] ?? 0) << 8)) >> ((index * width) & 7)) & ((1 << width) - 1);
    });
  }

  /** @param {number} count */
  #skip(count) {
    this.#at += count;
    if (this.#at > this.#payload.length) throw new Error("it sent a reply that ends too soon");
    return this.#at - count;
  }
}
