// The answers of the API as the page uses them, and what it makes of them. Only the type checker
// reads this. openapi.json describes each field.

interface Windows {
  from: number;
  to: number;
}

interface Bounds {
  lower: number;
  upper: number;
}

interface Merchant extends Bounds {
  merchant: string;
  count: number;
  certain: boolean;
}

interface Percentile {
  q: number;
  value_us: number;
  lower_us: number;
  upper_us: number;
}

/** Sums are strings, since they pass 2^53. */
interface Amounts {
  unit: string;
  sum: { lower: string; upper: string };
  failed_sum: { lower: string; upper: string };
}

interface Region {
  region: string;
  events: number;
  failed_events?: number;
  doubtful_events?: number;
  slow_us?: number;
  percentiles: Percentile[];
}

interface Suspect extends Bounds {
  source?: string;
  merchant?: string;
  kind: string;
  events_upper: number;
  at_least_times: number;
}

interface Change {
  kind: string;
  name: string;
  since: number;
  usual: number;
  now: number;
  q?: number;

  // Only for labels.
  window?: number;
  events?: number;
  amounts?: Amounts[];
}

/** A merchant, a source or a region, or the sources as a whole. */
interface Subject {
  type: string;
  name: string;
}

/**
 * The windows that showed a change or a suspect, and what the last of them said. `to` is null if the
 * results in hand only repeat a change.
 */
interface Episode extends Windows {
  kind: string;
  subject: Subject;
  change?: Change;
  suspect?: Suspect;
  /** The window in which a change was furthest from the usual. */
  worst?: { change: Change; window: number };
  /** Whether the last result in hand still lists it. */
  lasts?: boolean;
  /** A suspect's figures in all the windows that name it, and how many those are. */
  total?: Suspect;
  windows?: number;
  lacksRequests?: boolean;
  mayBeOlder?: boolean;
  /** The whole windows since then. */
  quiet: number;
}

/** A result, a rollup, or a point of a series or of a merchant's history. */
interface Answer extends Windows {
  start_ms: number;
  end_ms: number;
  status: "complete" | "partial";
  events: number;
  redated_events?: number;
  late_events?: number;
  late_events_exact?: boolean;
  late_hidden_in?: Windows[];
  foreign_events?: number;
  failed_events?: number;
  sampled_events?: number;
  /** A rollup lists the windows. */
  cut_short?: boolean | Windows[];
  top_merchants?: Merchant[];
  unlisted_upper?: number;
  regions?: Region[];

  // Only in a result.
  window?: number;
  /** The page has learnt from a rollup that the window lacks requests. */
  came_late?: boolean;
  suspects?: Suspect[];
  changes?: Change[];
  missing_shards?: number[];
  sources?: { reporting: number; behind: number; behind_names?: string[] };

  // Only in a rollup.
  windows?: number;
  missing?: (Windows & { reason: string; shards: number[] })[];
  all_regions?: Pick<Region, "events" | "percentiles">;

  // Only in the answer to a query.
  top_sources?: (Bounds & { source: string; count: number })[];

  // Only in a breakdown.
  rows?: BreakdownRow[];
}

interface BreakdownRow {
  labels: Record<string, string>;
  events: Bounds;
  failed_events: Bounds;
  percentiles: Percentile[];
  amounts: Amounts[];
  unlisted_unit_upper: string;
}

interface Breakdown extends Answer {
  by: string[];
  events_upper: number;
  view?: string;
  advice?: string;
}

interface ViewDefinition {
  by?: string[];
  where?: Record<string, string[]>;
  merchants?: string[];
  objective?: object;
}

interface Objective {
  name: string;
  where: Record<string, string[]>;
  under_us: number;
  target: number;
  period_ms: number;
  listed_merchants: number;
}

/** How an objective stands. */
interface Standing extends Omit<Answer, "events"> {
  slo: Objective;
  merchant?: string;
  cut_short: Windows[];
  events: Bounds;
  bad_events: Bounds;
  slow_events: number;
  good: Bounds;
  budget_left: number;
  burn: number;
  verdict: "met" | "missed" | "unproven";
}

interface NodeStatus {
  id: string;
  machine: string;
  roles: string[];
  up: boolean;
  draining: boolean;
}

interface GroupStatus {
  group: number;
  epoch: number;
  first_shard: number;
  last_shard: number;
  owner: string | null;
  serving: boolean;
  copies: number;
}

interface Status {
  node: string;
  waiting_for: string[];
  nodes: NodeStatus[];
  groups: GroupStatus[];
}

type Mark = "partial" | "cut-short" | "sampled" | "delayed" | "redated";

/** All that the views draw. Until the first result, and with a bad link, it has only the first five. */
interface Scene {
  link: ReturnType<typeof import("./link.js").currentLink>;
  view: string;
  isLive: boolean;
  linkProblem?: string | null;
  status?: { value?: Status; error?: string };
  layout?: { window_ms: number; shards: number };
  span?: string;
  /** The published windows that the link asks for. */
  shown?: Windows;
  range?: Windows;
  drawn?: Windows;
  charts?: { points: Answer[]; step?: number; loading?: boolean; error?: string };
  answer?: Answer;
  previous?: Answer;
  error?: string;
}

/** The elements of index.html that are used as more than elements, by their ids. */
interface Controls {
  remember: HTMLInputElement;
  search: HTMLInputElement;
  token: HTMLInputElement;
  "range-from": HTMLInputElement;
  "range-to": HTMLInputElement;
  "filter-value": HTMLInputElement;
  "lookup-merchant": HTMLInputElement;
  "filter-key": HTMLSelectElement;
  unit: HTMLSelectElement;
  "any-region": HTMLSelectElement;
  "help-dialog": HTMLDialogElement;
  "range-dialog": HTMLDialogElement;
  "token-dialog": HTMLDialogElement;
}
