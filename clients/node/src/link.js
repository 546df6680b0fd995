// A connection to one node.
import net from "node:net";
import tls from "node:tls";
import { ClusterClock, nowMs } from "./clock.js";
import { opening, ReplyReader } from "./wire.js";

/** @import { Answer, Greeting } from "./wire.js" */
/** @typedef {{windowMs: number, roundTripMs: number, quietMs: number, clock: ClusterClock, socket: net.Socket}} Link */

/**
 * @typedef {object} Listener It gets no reply or failure after it has hung up.
 * @property {() => void} stepped the address is known, or the connection has come a step nearer
 * @property {(greeting: Greeting, link: Link) => void} greeted a node may greet again later
 * @property {(answer: Answer) => void} answered
 * @property {(failure: unknown) => void} broke also if one of the others throws
 */

/**
 * @param {string} node
 * @param {{ca: string | undefined, token: string | undefined} | undefined} credentials
 * @param {ClusterClock | undefined} lastClock
 * @param {Listener} listener
 * @returns {() => void} hangs up
 */
export function connect(node, credentials, lastClock, listener) {
  const url = new URL(node);
  const host = url.hostname.replace(/[[\]]/g, "");
  const port = Number(url.port || (credentials ? 443 : 80));
  const socket = credentials ? tls.connect({ host, port, ca: credentials.ca, servername: net.isIP(host) ? undefined : host }) : net.connect(port, host);
  const reader = new ReplyReader();
  let askedAtMs = 0;

  if (net.isIP(host)) listener.stepped();
  socket.setNoDelay().unref();
  // Each further address of a name is tried with a new handle.
  socket.on("connect", () => socket.unref());
  socket.on("lookup", listener.stepped).on("connect", listener.stepped).on("error", listener.broke);
  socket.on("end", () => socket.destroy(new Error("it closed the connection")));
  socket.on(credentials ? "secureConnect" : "connect", () => {
    listener.stepped();
    askedAtMs = nowMs();
    socket.write(opening(credentials?.token));
  });
  socket.on("data", (data) => {
    try {
      for (const reply of reader.read(data)) {
        if (socket.destroyed) return;
        if ("sequence" in reply) {
          listener.answered(reply);
        } else {
          const clock = new ClusterClock(reply.timeMs, askedAtMs, nowMs(), lastClock);
          listener.greeted(reply, { windowMs: reply.windowMs, roundTripMs: nowMs() - askedAtMs, quietMs: 0, clock, socket });
        }
      }
    } catch (failure) {
      listener.broke(failure);
    }
  });
  return () => socket.off("error", listener.broke).on("error", () => {}).destroy();
}
