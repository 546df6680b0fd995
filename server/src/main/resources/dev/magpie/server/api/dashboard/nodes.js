import { alert } from "./alerts.js";
import { byId, chip, empty, h, row, show, table, tile } from "./dom.js";
import { bytes, counted, duration, whole } from "./format.js";
import { live } from "./live.js";

const COLUMNS = [
  ["Node"],
  ["State"],
  ["Roles", "wide.muted"],
  ["Machine", "wide.muted"],
  ["Shards", "number"],
  ["Cores busy", "number"],
  ["Stored", "number"],
];

const USUAL_COPIES = 3;

/** A status gives CPU time so far, so the load is the difference between two. */
let samples = [];

function coresBusy(node) {
  const [before, now] = samples;
  const earlier = now && before.cpuMs.get(node.id);
  return node.up && earlier > 0 && earlier <= node.cpu_ms
    ? ((node.cpu_ms - earlier) / (now.atMs - before.atMs)).toFixed(2)
    : "–";
}

function stateOf(node) {
  if (!node.up) return chip("partial", "Down");
  if (node.draining) return chip("idle", "Draining");
  return node.short_segments > 0
    ? chip("delayed", `Copying ${counted(node.short_segments, "segment")}`)
    : chip("complete", "Up");
}

function nodeRows({ nodes, groups, publisher }) {
  const owned = new Map();
  groups.forEach((group) =>
    owned.set(
      group.owner,
      (owned.get(group.owner) ?? 0) + group.last_shard - group.first_shard + 1,
    ),
  );
  return nodes
    .toSorted((a, b) => a.up - b.up || a.id.localeCompare(b.id, "en", { numeric: true }))
    .map((node) =>
      row(COLUMNS, [
        [h("b", { title: node.url }, node.id), node.id === publisher && h("small", "publisher")],
        stateOf(node),
        node.roles.join(", "),
        [node.machine, node.zone && node.zone !== node.machine && ` in ${node.zone}`],
        whole(owned.get(node.id) ?? 0),
        coresBusy(node),
        node.up ? bytes(node.stored_bytes) : "–",
      ]),
    );
}

/**
 * A status does not say how many copies are wanted. If all groups have the same number, it is too
 * few if it is under the usual one, and only the machines that are down keep it there.
 * @param {Status} status
 */
function copiesWanted({ nodes, groups }) {
  const storing = nodes.filter((node) => node.roles.includes("storage") && !node.draining);
  const machines = (some) => new Set(some.map((node) => node.machine)).size;
  const most = Math.max(...groups.map((group) => group.copies));
  return most >= machines(storing.filter((node) => node.up))
    ? Math.max(most, Math.min(USUAL_COPIES, machines(storing)))
    : most;
}

/** @type {(group: GroupStatus, wanted: number) => HTMLElement} */
function groupCell(group, wanted) {
  const thin = group.copies < wanted ? "delayed" : "";
  return h(
    `li.${group.serving ? thin : "partial"}`,
    { title: `Group ${group.group}, epoch ${group.epoch}` },
    h("small", `${group.first_shard}–${group.last_shard}`),
    h("b", group.owner ?? "no owner"),
    h(
      "small",
      group.serving ? `${group.copies} ${group.copies === 1 ? "copy" : "copies"}` : "not served",
    ),
  );
}

function clusterOf(status) {
  if (status !== samples.at(-1)?.status) {
    const cpuMs = new Map(status.nodes.map((node) => [node.id, node.cpu_ms]));
    samples = [...samples.slice(-1), { status, cpuMs, atMs: Date.now() }];
  }
  const { nodes, groups, ready } = status;
  const countTile = (label, all, good, fault) => {
    const bad = all.length - all.filter(good).length;
    return tile(
      label,
      [whole(all.length - bad), h("small", `of ${whole(all.length)}`)],
      `${bad || "none"} ${fault}`,
      bad ? "partial" : "",
    );
  };
  const wanted = copiesWanted(status);
  return [
    status.waiting_for.length > 0 && alert("delayed", "The cluster is waiting", status.waiting_for),
    h(
      "div.tiles",
      tile(
        "Cluster",
        ready ? "Ready" : "Not ready",
        `as ${status.node} sees it`,
        ready ? "" : "partial",
      ),
      countTile("Nodes up", nodes, (node) => node.up, "down"),
      countTile("Groups served", groups, (group) => group.serving, "waiting"),
      tile("Lag", duration(status.lag_ms), "of the next result"),
    ),
    h(
      "section.card",
      h(
        "div.heading",
        h("h2", "Shards and their owners"),
        h("p", "A group of shards shares one log, and moves as one."),
      ),
      h(
        "ul.groups",
        groups.map((group) => groupCell(group, wanted)),
      ),
    ),
    h(
      "section.card",
      h("div.heading", h("h2", "Nodes")),
      table(COLUMNS, h("tbody", nodeRows(status))),
    ),
  ];
}

/** @param {Scene} scene */
export function drawNodes({ status: { value, error } = {} }) {
  const reason = error ?? live.lost;
  const otherwise = reason ? alert("partial", "The state of the nodes is not known", [`The reason: ${reason}.`]) : empty("Loading…");
  show(byId("nodes"), value ? clusterOf(value) : otherwise);
}
