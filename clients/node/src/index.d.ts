/** A key has the form `[a-z][a-z0-9_]{0,31}`. A value has 1 to 128 bytes, and a number stands for its text. */
export type LabelValues = Readonly<Record<string, string | number | bigint | undefined>> | ReadonlyMap<string, string | number | bigint>;

/** Labels to make once and pass to `record` for many events, which is quicker than passing an object. */
export class Labels {
  constructor(values: LabelValues);
  readonly values: LabelValues;
}

/** What else an event may have. A bad label or amount is left out, and counted as `ignored`. */
export interface More {
  /** Beside the client's, and eight at most together. */
  labels?: LabelValues | Labels | undefined;
  /** A whole number in [0, 2^48), in the smallest unit, such as cents. */
  amount?: number | bigint | undefined;
  unit?: string | undefined;
  /** When the request ended, since 1970. By default now. */
  timeMs?: number | undefined;
}

export interface Options {
  /** The name of this server. */
  source: string;
  /** Any nodes that take events. The client learns of the others from them. */
  urls: string | readonly string[];
  /** The id of the only cluster to send to, as `magpie status` prints it. By default, the first that greets. */
  cluster?: string | undefined;
  /** For https, a PEM file of the authorities to trust. By default MAGPIE_CA, or else Node's own. */
  ca?: string | undefined;
  /** For https, a token with the ingest scope. By default MAGPIE_TOKEN. */
  token?: string | undefined;
  /** Or a file that holds it, which may be replaced later. By default MAGPIE_TOKEN_FILE. */
  tokenFile?: string | undefined;
  /** While so many events have no receipt, new ones are dropped. By default 200,000. */
  maxPending?: number | undefined;
  /** The time between batches, by default 500. One also goes at each window's end. */
  batchIntervalMs?: number | undefined;
  /** With false, only the given URLs are used, as behind a load balancer. */
  discoverNodes?: boolean | undefined;
  /** For every event, such as its version. */
  labels?: LabelValues | Labels | undefined;
  /** A folder for events that have no receipt after two seconds, or at the close. This process or a later one sends them. Processes may share it. */
  spool?: string | undefined;
  /** The most that this source's files there may take. By default 1 GiB. */
  spoolBytes?: number | undefined;
  /** Hears of losses and delays, each kind at most once in ten seconds. By default the console. */
  logger?: { warn(message: string): void } | undefined;
}

/** What became of a client's events. Each call to `record` is in exactly one of the first six counts, or in `spooled`. */
export interface Stats {
  /** Durable in the cluster. */
  saved: number;
  /** Only in memory: buffered, or sent and not yet answered. */
  pending: number;
  /** Never sent, because the buffer was full or the client closed. */
  dropped: number;
  /** Never sent, because a field broke the rules. */
  invalid: number;
  /** Sent, and certainly not saved. */
  refused: number;
  /** Sent, and saved once or not at all. */
  unknown: number;
  /** The saved events that count in another window than their own. */
  redated: number;
  /** Labels and amounts that were left out, because they broke the rules or the cluster's upgrade is not finalized. */
  ignored: number;
  /** On disk, and not yet answered. Events that other processes have left there enter the counts here. */
  spooled: number;
  /** The events that will never get a receipt: those dropped, invalid, refused or unknown. */
  lost: number;
}

/**
 * Sends one source's events to a Magpie cluster. It does not keep a process alive, but delivers its
 * last events when the process has nothing else to do. Await `close` before `process.exit`.
 */
export class MagpieClient {
  /** The first event makes it connect. Throws if an option is wrong, or a file cannot be read. */
  constructor(options: Options);

  /**
   * Buffers a request that ended just now, or at `timeMs` since 1970. It never waits, and never throws.
   *
   * For a request that succeeded, `More` may stand in the place of `failed`.
   *
   * @returns false if the event will not be sent: it is invalid, the buffer is full, or the client is closed
   */
  record(merchant: string, region: string, latencyUs: number | bigint, failed?: boolean | More, timeMsOrMore?: number | More): boolean;

  /** Sends at once, and waits up to `timeoutMs` (10,000) until all earlier events are settled. */
  flush(timeoutMs?: number): Promise<Stats>;

  stats(): Stats;

  /**
   * Takes no more events, and waits up to `timeoutMs` (10,000) for receipts. What has none by then is `dropped` or `unknown`.
   * With a spool it gives up after two seconds without a receipt, and leaves the rest `spooled`. What earlier processes have left gets two seconds.
   */
  close(timeoutMs?: number): Promise<Stats>;
}
