/*
 * One group of shards: it saves batches, seals windows on their watermarks, and changes owner any
 * number of times. Its log is taken to keep the promise that log.pml checks. README.md says what
 * is left out; scripts/models checks it.
 *
 * Names in comments are classes of the server. Each #ifdef plants a bug that must be found.
 */

#ifndef SENDERS
#define SENDERS 1
#endif
#ifndef WINDOWS
#define WINDOWS 2 /* that can be sealed; one more takes what is late for them all */
#endif

/* A sender has two batches for each window. The second has a watermark in the next window. */
#define SEQUENCES (2 * WINDOWS)
#define BATCHES (SENDERS * SEQUENCES) /* 6 at most */
#define senderOf(batch) ((batch) / SEQUENCES)
#define sequenceOf(batch) ((batch) % SEQUENCES)
#define batchOf(sender, sequence) ((sender) * SEQUENCES + (sequence))
#define eventsOf(batch) (sequenceOf(batch) / 2)
#define markOf(batch) ((sequenceOf(batch) + 1) / 2)

#define NONE 255
#define has(set, batch) ((((set) >> (batch)) & 1) != 0)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define anyBatch(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5)

/* The log. An entry is a batch or a seal, with the oldest window that is open after it. */
#define SEAL BATCHES
byte content[BATCHES + WINDOWS];
byte openAt[BATCHES + WINDOWS];
byte length;
byte durable;

/* The owner's memory, which runs ahead of what is durable: GroupState, */
byte oldestOpen;
byte recorded[WINDOWS + 1]; /* a set of batches */
/* Session, */
byte dating[BATCHES] = NONE;
/* and Progress. */
bool live[SENDERS];
byte expected[SENDERS];
byte markWindow[SENDERS];
byte markSequence[SENDERS];
byte doneBelow[SENDERS];

/* What the world has been told. */
byte receipt[BATCHES] = NONE;
byte part[WINDOWS] = NONE;

hidden byte b, s, w, at, logged, overtaken, excused, mayBeEarly, gap, waits;

/*
 * THE PROMISE, part 1, which ends every step. A batch is in exactly the window that its receipt
 * names, and in no window twice. A window whose part has left the group stays sealed and the same.
 */
inline done() {
  for (w : 0 .. WINDOWS) {
    assert(w == WINDOWS || part[w] == NONE || (w < oldestOpen && part[w] == recorded[w]));
    for (b : 0 .. BATCHES - 1) {
      assert(receipt[b] == NONE || has(recorded[w], b) == (receipt[b] == w))
    }
  }
  skip
}

/*
 * Reads the log itself, and none of the owner's memory. A batch is overtaken if it is missing and
 * a later one of its sender is not. It is excused if it was overtaken at a seal, since it may never
 * come, and must not delay every later window.
 */
inline auditLog() {
  logged = 0;
  overtaken = 0;
  excused = 0;
  for (at : 1 .. length) {
    if
    :: content[at - 1] == SEAL -> excused = excused | overtaken
    :: else ->
       b = content[at - 1];
       logged = logged | (1 << b);
       overtaken = (overtaken | ((1 << b) - (1 << batchOf(senderOf(b), 0)))) & ~logged
    fi
  }
  skip
}

/*
 * Part 2: no window is sealed early while a batch of it is missing before a watermark that the log
 * holds, unless that batch is excused.
 */
inline checkEarlySeal() {
  auditLog();
#ifdef NO_EXCUSES
  excused = 0;
#endif
  for (b : 0 .. BATCHES - 1) {
    assert(eventsOf(b) > oldestOpen || !has(overtaken & ~excused, b))
  }
  skip
}

/* ---- What an entry does to the memory, in the owner and in a replay alike ---- */

/* Session.firstMissingFrom */
inline skipSaved(sender) {
  do
  :: expected[sender] < SEQUENCES && dating[batchOf(sender, expected[sender])] != NONE ->
     expected[sender]++
  :: else -> break
  od;
  skip
}

#ifdef MARK_PAST_A_GAP
#define isMarkReached(sender) true
#else
#define isMarkReached(sender) (markSequence[sender] < expected[sender])
#endif

/* Sessions.add, Progress.add and GroupState.summarise */
inline add(batch, open) {
  s = senderOf(batch);
  dating[batch] = max(open, eventsOf(batch));
  recorded[dating[batch]] = recorded[dating[batch]] | (1 << (batch));
  skipSaved(s);
  if
  :: live[s] && markOf(batch) == markWindow[s] ->
     markSequence[s] = (sequenceOf(batch) < markSequence[s] -> sequenceOf(batch) : markSequence[s])
  :: !live[s] || (markOf(batch) != markWindow[s] && sequenceOf(batch) > markSequence[s]) ->
     markWindow[s] = markOf(batch);
     markSequence[s] = sequenceOf(batch)
  :: else
  fi;
  live[s] = true;
  doneBelow[s] = (isMarkReached(s) -> markWindow[s] : doneBelow[s])
}

/* GroupState.noteSeal and Progress.sealBelow */
inline sealBelow(window) {
  oldestOpen = window;
  for (s : 0 .. SENDERS - 1) {
    if
    :: markWindow[s] >= oldestOpen && doneBelow[s] < oldestOpen ->
       expected[s] = markSequence[s] + 1;
       skipSaved(s);
       doneBelow[s] = markWindow[s]
    :: else
    fi
  }
  skip
}

/* ---- The owner: GroupOwner and ClosingRule ---- */

inline append(what) {
  content[length] = what;
  openAt[length] = oldestOpen;
  length++
}

/* Any batch may come at any time and again, or never: that is every loss, retry and reordering. */
inline save(batch) {
  d_step {
    batch < BATCHES && dating[batch] == NONE && length < BATCHES + WINDOWS ->
    append(batch);
    add(batch, oldestOpen);
    done()
  }
}

/* OwnerTerm.afterAppends: whether an entry that is not durable yet has this content and window. */
inline findWaiting(what, openAtMost) {
  waits = false;
  for (at : durable + 1 .. length) {
    waits = waits || (content[at - 1] == what && openAt[at - 1] <= openAtMost)
  }
  skip
}

#ifdef RETRY_DATED_ANEW
#define answerTo(batch) max(oldestOpen, dating[batch])
#else
#define answerTo(batch) dating[batch]
#endif

/* The first try and each retry get their receipt once the batch's entry is durable. */
inline answer(batch) {
  d_step {
    batch < BATCHES && dating[batch] != NONE ->
    findWaiting(batch, WINDOWS);
#ifdef RECEIPT_BEFORE_DURABLE
    waits = false;
#endif
    if
    :: waits
    :: else ->
       assert(receipt[batch] == NONE || receipt[batch] == answerTo(batch));
       receipt[batch] = answerTo(batch)
    fi;
    done()
  }
}

/* SealedParts: a window's part is made once its seal is durable. */
inline release(window) {
  d_step {
    window < oldestOpen ->
    findWaiting(SEAL, window + 1);
#ifdef PART_BEFORE_DURABLE
    waits = false;
#endif
    part[window] = (waits -> part[window] : recorded[window]);
    done()
  }
}

inline seal() {
  sealBelow(oldestOpen + 1);
  append(SEAL)
}

/*
 * Sessions.awaited. A sender that is not done may owe a negligible share, unless it has a gap.
 * That is assumed of every such sender here, which allows more early seals than the code makes.
 */
inline judgeSenders() {
  mayBeEarly = true;
  for (b : 0 .. BATCHES - 1) {
    s = senderOf(b);
    gap = live[s] && dating[b] != NONE && sequenceOf(b) >= expected[s];
#ifdef GAP_IS_NEGLIGIBLE
    gap = false;
#endif
    mayBeEarly = mayBeEarly && (doneBelow[s] > oldestOpen || !gap)
  }
  skip
}

/*
 * The log keeps what was durable, and perhaps more. The new owner replays it into an empty memory.
 * The old owner is left out: nothing more of its becomes durable, so it has nothing new to tell.
 */
inline takeOver() {
  for (at : durable + 1 .. length) { content[at - 1] = 0; openAt[at - 1] = 0 }
  length = durable;
  oldestOpen = 0;
  for (w : 0 .. WINDOWS) { recorded[w] = 0 }
  for (b : 0 .. BATCHES - 1) { dating[b] = NONE }
  for (s : 0 .. SENDERS - 1) {
    live[s] = false; expected[s] = 0; markWindow[s] = 0; markSequence[s] = 0; doneBelow[s] = 0
  }
  for (at : 1 .. length) {
    if
    :: content[at - 1] == SEAL -> sealBelow(openAt[at - 1])
#ifdef REPLAY_DATES_ANEW
    :: else -> add(content[at - 1], openAt[length - 1])
#else
    :: else -> add(content[at - 1], openAt[at - 1])
#endif
    fi
  }
#ifdef SEALS_NOT_REPLAYED
  oldestOpen = 0;
#endif
#ifdef SESSIONS_NOT_REPLAYED
  for (b : 0 .. BATCHES - 1) { dating[b] = (receipt[b] == NONE -> dating[b] : NONE) }
#endif
#ifdef SENDERS_NOT_REPLAYED
  for (s : 0 .. SENDERS - 1) { live[s] = false }
#endif
  skip
}

#define maySeal (oldestOpen < WINDOWS && length < BATCHES + WINDOWS)

active proctype Group() {
end:
  do
  anyBatch(save)
  anyBatch(answer)
  :: release(0)
  :: release(WINDOWS - 1)
  :: d_step { durable < length -> durable++ }
  /* Early, on the watermarks. */
  :: d_step {
       maySeal ->
       judgeSenders();
       if
       :: mayBeEarly -> checkEarlySeal(); seal()
       :: else
       fi;
       done()
     }
  /* By the clock, which may be wrong: at the grace, or after any wait for an outage. */
  :: d_step { maySeal -> seal(); done() }
  :: d_step { takeOver(); done() }
  od
}
