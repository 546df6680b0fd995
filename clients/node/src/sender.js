// Sends one session's batches until each is settled. None of its timers or sockets keeps the process alive.
import { randomInt } from "node:crypto";
import { ClusterClock, nowMs, offsetBy } from "./clock.js";
import { encodeCoded } from "./coded.js";
import { connect } from "./link.js";
import { HeldList, NameList } from "./list.js";
import { Nodes } from "./nodes.js";
import { hasCopy, isRecent } from "./outbox.js";
import { nextCutInMs } from "./rhythm.js";
import { Spool } from "./spool.js";
import { randomToken } from "./spool-file.js";
import { Gaps, Watermark } from "./watermark.js";
import { CODED_FORM, encodeRows, LAST_WATERMARK, NO_SEQUENCE, NO_WATERMARK, ROWS_FORM, SESSION, SPOOL_SESSION, WITHDRAWN_LIST } from "./wire.js";

/** @import { Dating } from "./clock.js" */
/** @import { Link } from "./link.js" */
/** @import { Outbox, SentBatch } from "./outbox.js" */
/** @import { Settings } from "./settings.js" */
/** @import { Answer, Greeting } from "./wire.js" */

const MAX_UNSETTLED = 16;
// A node that holds a batch says so at least five times a second, unless it has announced a longer silence. Each timeout doubles the next.
const MIN_TIMEOUT_MS = 400;
const MAX_CONNECT_TIMEOUT_MS = 3_200;
const MAX_SILENCE_MS = 12_800;
// A node that leaves the oldest batch unsettled for this long is left, whatever it says.
const STUCK_MS = 20_000;
const MIN_PAUSE_MS = 40;
const MIN_OVERLOAD_PAUSE_MS = 400;
const MAX_PAUSE_MS = 2_000;
// A takeover passes without a warning.
const QUIET_MS = 3_000;
// Trouble that lasts longer than a takeover. A closing client then gives up on its last watermark.
const OUTAGE_MS = 2_000;
const MOST_VAGUE_GREETINGS = 2;

export class Sender {
  #settings;
  #outbox;
  #onProgress;
  #nodes;
  #session;
  #sequence = 0;
  #vagueGreetings = 0;
  #leaving = false;
  #stopped = false;
  #woken = false;
  #wokenAtMs = 0;
  /** @type {NodeJS.Timeout | undefined} */
  #timer;
  /** @type {(() => void) | undefined} while there is a connection */
  #hangUp;
  /** @type {Link | undefined} once its node has greeted */
  #link;
  /** @type {ClusterClock | undefined} */
  #lastClock;
  /** @type {Dating} */
  #dating = { former: undefined };
  #sendsCoded = false;
  #list = new HeldList();
  #askedIntervalMs = 0;

  // Each client has its own phases, so that a fleet does not send all at once.
  #phaseMs = randomInt(2 ** 30);
  #afterWindowMs = randomInt(10, 31);
  #cutAtMs = 0;
  #cutDue = false;
  #watermarkDue = false;
  #watermark = new Watermark();
  #gaps = new Gaps();
  #sentWatermarkMs = NO_WATERMARK;

  #connectTimeoutMs = MIN_TIMEOUT_MS;
  #silenceMs = MIN_TIMEOUT_MS;
  #heardAtMs = 0;
  #advancedAtMs = 0;
  #resumeAtMs = 0;
  /** @type {number | undefined} */
  #troubleSinceMs;

  /**
   * @param {Settings} settings
   * @param {Outbox} outbox
   * @param {() => void} onProgress called whenever something may have been settled
   */
  constructor(settings, outbox, onProgress) {
    this.#settings = settings;
    this.#outbox = outbox;
    this.#onProgress = onProgress;
    const [pin, session] = [{ cluster: settings.cluster, generation: 0 }, randomToken()];
    this.#nodes = new Nodes(settings, pin);
    this.#session = (settings.spool ? SPOOL_SESSION : SESSION) + session;
    this.spool = settings.spool ? new Spool(settings.spool, settings, pin, session, outbox, () => this.wake()) : undefined;
  }

  /** Does what is due once the event loop has read its sockets. Timeouts go by the time before that, so that a stall of this process is not held against a node. */
  wake() {
    if (this.#woken || this.#stopped) return;
    this.#woken = true;
    this.#wokenAtMs = nowMs();
    setImmediate(() => {
      this.#woken = false;
      if (this.#stopped) return;
      clearTimeout(this.#timer);
      try {
        const unused = this.spool?.endNaming();
        if (unused !== undefined) this.#leaveUnused(unused);
        const dueAtMs = Math.min(this.#advance(), this.#advanceSpool());
        this.#timer = setTimeout(() => this.wake(), Math.max(0, dueAtMs - nowMs())).unref();
      } catch (failure) {
        this.#broke(failure);
      }
      this.#onProgress();
    });
  }

  sendNow() {
    this.#cutDue = true;
    if (this.#outbox.accepted > 0) this.wake();
  }

  /**
   * Sends what is left, with the last watermark.
   * @param {number} timeoutMs
   */
  leave(timeoutMs) {
    this.#leaving = true;
    this.spool?.closeWithin(timeoutMs);
    this.sendNow();
  }

  /** Unless the client is closed, has windows wait for this session again. */
  stay() {
    this.#leaving = this.#outbox.closed;
    if (!this.#leaving) this.spool?.stayOpen();
    if (this.#leaving || this.#sentWatermarkMs !== LAST_WATERMARK) return;
    this.#sentWatermarkMs = NO_WATERMARK;
    this.sendNow();
  }

  /** Without the last watermark, the cluster takes the client for one that was killed, and marks windows. */
  isDone() {
    const hasLeft = this.#sequence === 0 || (this.#sentWatermarkMs === LAST_WATERMARK && this.#outbox.sent.size === 0);
    const givesUp = nowMs() - (this.#troubleSinceMs ?? Infinity) >= OUTAGE_MS || (this.spool?.isOverdue() ?? false);
    return ((hasLeft && this.#outbox.inMemory() === 0) || givesUp) && this.#outbox.stats().pending === 0 && !this.spool?.awaitsBacklog();
  }

  stop() {
    this.#stopped = true;
    clearTimeout(this.#timer);
    this.#disconnect();
  }

  /** Returns when more will be due. */
  #advance() {
    if (this.#link?.clock.isStale()) this.#nodes.reconnect();
    if (this.#link && this.#outbox.sent.size === 0 && this.spool?.needsNewSession(this.#sequence)) {
      // A connection serves one session.
      this.#session = SPOOL_SESSION + this.spool.beginSession();
      this.#nodes.reconnect();
    }
    if (this.#link && this.#nodes.wantsToMove() && !this.#awaitsReply()) this.#disconnect();
    if (this.#link) return this.#serve(this.#link);
    if (!this.#hangUp) {
      if (nowMs() < this.#resumeAtMs) return this.#resumeAtMs;
      this.#connect();
    } else if (this.#wokenAtMs >= this.#heardAtMs + this.#connectTimeoutMs) {
      this.#connectTimeoutMs = Math.min(2 * this.#connectTimeoutMs, MAX_CONNECT_TIMEOUT_MS);
      throw new Error("it did not greet");
    }
    return this.#heardAtMs + this.#connectTimeoutMs;
  }

  /**
   * The watermark that went with that number was never sent.
   * @param {number} sequence
   */
  #leaveUnused(sequence) {
    this.#gaps.addSpooled(sequence);
    [this.#sentWatermarkMs, this.#watermarkDue] = [NO_WATERMARK, true];
  }

  #advanceSpool() {
    return this.spool?.advance(() => this.#cutBuffer(), this.#link && this.#nodes.current, this.#troubleSinceMs !== undefined) ?? Infinity;
  }

  /** For the spool, whose files need dates. The next greeting may still correct them. */
  #cutBuffer() {
    const [outbox, offsetMs] = [this.#outbox, offsetBy(this.#lastClock)];
    this.#watermark.note(outbox.takeUnseen(), offsetMs);
    while (outbox.buffer.length > 0) {
      const batch = outbox.cut(offsetMs);
      [batch.undated, batch.dating] = [batch.events.map((event) => event.timeMs === undefined), this.#dating];
      ClusterClock.date(this.#lastClock, batch.events);
    }
  }

  #connect() {
    // A name server gets as long as a node that is stuck, and the steps after it the usual time.
    this.#heardAtMs = nowMs() + STUCK_MS;
    this.#hangUp = connect(this.#nodes.pick(), this.#settings.credentials?.(), this.#lastClock, {
      stepped: () => this.#heard(),
      greeted: (greeting, link) => this.#greeted(greeting, link),
      answered: (answer) => this.#take(answer),
      broke: (failure) => this.#broke(failure),
    });
  }

  #heard() {
    this.#heardAtMs = nowMs();
    this.wake();
  }

  /**
   * @param {Greeting} greeting
   * @param {Link} link
   */
  #greeted(greeting, link) {
    this.#nodes.greeted(greeting);
    this.#sendsCoded = greeting.takesCoded;
    this.#heard();
    if (this.#link) return;
    if (link.clock.isVague && this.#vagueGreetings < MOST_VAGUE_GREETINGS) {
      // An event that has been sent keeps its date, so a quicker greeting is worth another try.
      this.#vagueGreetings++;
      this.#nodes.reconnect();
      this.#disconnect();
      return;
    }
    this.#vagueGreetings = 0;
    this.#link = link;
    const doubtMs = link.clock.adopt(this.#outbox.buffer, this.#lastClock);
    if (doubtMs > 0) this.#settings.warn("may have dated events too early", `by up to ${doubtMs} ms, since the host's clock stood still or was set`);
    this.#lastClock = this.#dating.later = link.clock;
    this.#dating = { former: link.clock };
    this.#advancedAtMs = this.#cutAtMs = nowMs();
    if (this.#outbox.sent.size === 0) this.#troubleSinceMs = undefined;
  }

  #disconnect() {
    this.#hangUp?.();
    this.#hangUp = this.#link = undefined;
    for (const batch of this.#outbox.sent.values()) batch.inFlight = false;
  }

  /** @param {unknown} failure */
  #broke(failure) {
    this.#disconnect();
    this.#nodes.failed();
    this.#pause(MIN_PAUSE_MS, String(failure instanceof AggregateError ? failure.errors : failure));
    this.wake();
  }

  /**
   * For a time in proportion to how long the trouble has lasted.
   * @param {number} leastMs
   * @param {string} reason
   */
  #pause(leastMs, reason) {
    this.#troubleSinceMs ??= nowMs();
    const troubledMs = nowMs() - this.#troubleSinceMs;
    const longestMs = Math.min(Math.max(leastMs, Math.floor(troubledMs / 6)), MAX_PAUSE_MS);
    this.#resumeAtMs = nowMs() + randomInt(longestMs >> 1, longestMs);
    if (troubledMs > QUIET_MS) this.#settings.warn("holds its events and keeps trying", `${this.#nodes.current}: ${reason}`);
  }

  /** @param {Link} link */
  #serve(link) {
    const now = nowMs();
    if (this.#wokenAtMs >= this.#giveUpAtMs(link)) {
      this.#silenceMs = Math.min(2 * this.#silenceMs, MAX_SILENCE_MS);
      throw new Error("it gave no receipt");
    }
    if (now >= this.#cutAtMs) this.#cutDue = true;
    if (now >= this.#resumeAtMs) this.#send(link);
    this.#cutAtMs = this.#nextCutMs(link, now);
    return Math.min(now < this.#resumeAtMs ? this.#resumeAtMs : this.#cutAtMs, this.#giveUpAtMs(link));
  }

  #awaitsReply() {
    return [...this.#outbox.sent.values()].some((batch) => batch.inFlight);
  }

  /** @param {Link} link */
  #giveUpAtMs(link) {
    return this.#awaitsReply() ? Math.min(this.#heardAtMs + this.#silenceMs + link.quietMs + link.roundTripMs, this.#advancedAtMs + STUCK_MS) : Infinity;
  }

  /**
   * At the interval, or as soon as the watermark can end a window.
   * @param {Link} link
   * @param {number} now
   */
  #nextCutMs({ windowMs, clock }, now) {
    const windowEndsInMs = windowMs - ((now + clock.offsetMs - this.#watermark.trailsMs - this.#afterWindowMs) % windowMs + windowMs) % windowMs;
    return now + nextCutInMs(Math.floor(now) + this.#phaseMs, this.#settings.batchIntervalMs, this.#askedIntervalMs, windowMs, windowEndsInMs);
  }

  /**
   * Encodes one batch in a turn, so that a backlog does not hold up the application.
   * @param {Link} link
   */
  #send(link) {
    const outbox = this.#outbox;
    for (const unanswered of outbox.sent.values()) {
      if (!unanswered.inFlight && this.#maySend() && !this.spool?.holds(unanswered)) this.#transmit(link, unanswered);
    }
    const batch = this.#maySend() && this.#mayNumber() && (outbox.ready[0] ?? this.#cut(link));
    if (!batch) return;
    this.spool?.correctDates(batch);
    if (batch.droppedBefore) this.#gaps.add(this.#sequence++);
    else if (outbox.isAtEviction()) this.#gaps.addSpooled(this.#sequence++);
    // No watermark may pass events that are yet to be sent, or dropped ones that are yet to be left a gap.
    const watermarkMs = outbox.ready.length > 1 || outbox.isAtDrop() ? NO_WATERMARK : this.#watermarkMs(link);
    const stampMs = nowMs() + link.clock.offsetMs;
    const head = { source: this.#settings.source, session: this.#session, sequence: this.#sequence, settledBelow: this.#settledBelow(), stampMs, watermarkMs };
    // A later process has no list.
    const usesList = !hasCopy(batch);
    // Every try has these bytes, whatever a later greeting offers.
    const frame = this.#sendsCoded ? encodeCoded(head, outbox.backlog(batch), batch.events, batch.offsetMs, this.#list.names, usesList) : encodeRows(head, batch.events, batch.offsetMs);
    if (!this.#sendsCoded) outbox.stripDetails(batch);
    const sent = { ...batch, frame, listId: (usesList ? this.#list.names : new NameList()).id, stampMs, attempts: 0, sentAtMs: 0, inFlight: false };
    if (outbox.sent.size === 0) this.#advancedAtMs = nowMs();
    outbox.number(this.#sequence++, sent);
    [this.#sentWatermarkMs, this.#watermarkDue] = [watermarkMs, false];
    if (hasCopy(sent)) this.spool?.name(sent, head.sequence, this.#sendsCoded ? CODED_FORM : ROWS_FORM);
    else this.#transmit(link, sent);
    this.wake();
  }

  #mayNumber() {
    if (this.spool && (!this.spool.hasRoom() || this.spool.needsNewSession(this.#sequence))) return false;
    return this.#sequence - this.#oldestUnanswered() < MAX_UNSETTLED;
  }

  /** A cluster in trouble gets one batch at a time until it saves again. A link that is to be left gets none. */
  #maySend() {
    return !this.#nodes.wantsToMove() && (this.#troubleSinceMs === undefined || !this.#awaitsReply());
  }

  /** @param {Link} link */
  #cut(link) {
    const outbox = this.#outbox;
    if (this.#leaving && this.spool?.mayLeave() && outbox.sent.size === 0 && this.#sentWatermarkMs !== LAST_WATERMARK) this.#watermarkDue = true;
    if (outbox.buffer.length < outbox.batchEvents) {
      // Without events, or each refusal would bring about the next.
      if (!this.#cutDue) return this.#watermarkDue ? outbox.cut(link.clock.offsetMs, 0) : undefined;
      this.#cutDue = false;
      const endsWindow = Math.floor(this.#watermarkMs(link) / link.windowMs) > Math.floor(this.#sentWatermarkMs / link.windowMs);
      if (outbox.buffer.length === 0 && !endsWindow) return undefined;
    }
    this.#watermark.note(outbox.takeUnseen(), link.clock.offsetMs);
    const batch = outbox.cut(link.clock.offsetMs);
    if (outbox.isAtDrop()) this.#cutDue = true;
    return batch;
  }

  /**
   * The last one says that no window need wait again.
   * @param {Link} link
   */
  #watermarkMs(link) {
    const [oldest] = this.#outbox.buffer;
    const { offsetMs } = link.clock;
    // With a spool it also says that no retry will come, so it waits until all else is settled.
    if (this.#leaving && !oldest && (this.spool?.mayLeave() ?? true)) return LAST_WATERMARK;
    this.#watermark.note(this.#outbox.takeUnseen(), offsetMs);
    return oldest ? this.#watermark.before(oldest.recordedMs, offsetMs) : this.#watermark.afterAll(nowMs(), offsetMs);
  }

  /** A refused batch is not settled before its parts are, or a later watermark would close the window on them. */
  #settledBelow() {
    const batches = [...this.#outbox.ready, ...this.#outbox.sent.values()];
    const most = Math.min(this.#gaps.limit(this.#oldestUnanswered(), this.#sequence, nowMs()), this.spool?.firstNumberOnDisk() ?? Infinity);
    return batches.reduce((least, batch) => Math.min(least, batch.partOf ?? least), most);
  }

  #oldestUnanswered() {
    return this.#outbox.sent.keys().next().value ?? this.#sequence;
  }

  /**
   * @param {Link} link
   * @param {SentBatch} batch
   */
  #transmit(link, batch) {
    batch.attempts++;
    batch.sentAtMs = nowMs();
    link.socket.write(batch.frame);
    if (!this.#awaitsReply()) this.#heardAtMs = nowMs();
    batch.inFlight = true;
  }

  /** @param {Answer} answer */
  #take(answer) {
    if (answer.sequence === NO_SEQUENCE && answer.status !== 200) throw new Error(answer.detail);
    this.#heard();
    if (this.#link) this.#link.quietMs = answer.quietMs ?? this.#link.quietMs;
    if (answer.betterNode) this.#nodes.hinted(answer.betterNode, answer.status === 200);
    const batch = this.#outbox.sent.get(answer.sequence);
    if (!batch?.inFlight) return;
    if (answer.timeMs) this.#link?.clock.check(answer.timeMs, batch.sentAtMs, nowMs());
    // After 403 the next connection reads the token again.
    if ([403, 421, 503].includes(answer.status)) throw new Error(answer.detail);
    if (answer.status === 429) {
      // The node works, and moving would only add to the load.
      batch.inFlight = false;
      this.#pause(MIN_OVERLOAD_PAUSE_MS, answer.detail);
      return;
    }
    if (answer.sequence === this.#oldestUnanswered()) this.#advancedAtMs = nowMs();
    if (this.#outbox.settle(batch, answer)) this.#gaps.add(answer.sequence);
    this.spool?.settled(answer.sequence, batch);
    // The windows of the older batches have closed, so live events go first.
    if (answer.redated > 0 && answer.redated === batch.events.length) this.spool?.evictWhile((copy) => !isRecent(copy));
    this.#troubleSinceMs = undefined;
    this.#connectTimeoutMs = MIN_TIMEOUT_MS;
    this.#silenceMs = Math.max((this.#silenceMs * 3) >> 2, MIN_TIMEOUT_MS);
    // Its watermark was refused with it, or counts only once a later batch says what is settled.
    if ((answer.status !== 200 && batch.events.length > 0) || batch.partOf !== undefined) [this.#sentWatermarkMs, this.#watermarkDue] = [NO_WATERMARK, true];
    if (answer.field === "stamp") this.#nodes.reconnect();
    if (answer.field === WITHDRAWN_LIST) this.#list.retire(batch.listId);
    this.#askedIntervalMs = answer.intervalMs ?? this.#askedIntervalMs;
    this.#list.take(answer.pieces ?? []);
  }
}
