/*
 * The results log: takeover, recovery, roll-over, repair and deletion on three storage nodes, and
 * the publishers that show its entries. Entry i is the result of window i, and no two publishers
 * compute the same bytes. README.md says what is left out; scripts/models checks it.
 *
 * Names in comments are classes of the server. Each #ifdef plants a bug that must be found.
 */

#ifndef OWNERS
#define OWNERS 2 /* the first publisher and those that try to succeed it; 3 at most */
#endif
#ifndef WINDOWS
#define WINDOWS 2 /* 2 at most */
#endif
#ifndef ROLLS
#define ROLLS 0 /* roll-overs, by any owner */
#endif

#define LEDGERS (OWNERS + ROLLS)
#define ENTRIES (LEDGERS * WINDOWS) /* 6 at most */
#define NONE 255
#define entry(ledger, index) ((ledger) * WINDOWS + (index))

/* All that is true of a storage node, or believed of it, is one set of these facts. */
#define HOLDS(e)          (1 << (e))
#define SYNCED(e)         (1 << (6 + (e)))       /* it has told the entry's writer so */
#define FENCED(ledger)    (1 << (12 + (ledger))) /* in memory only */
#define DISTRUSTS(ledger) (1 << (16 + (ledger))) /* it has restarted since, or deleted it */
#define BAD               (1 << 20)              /* its disk has lost something, and is not mended */
#define DAMAGED           (1 << 30)              /* and it knows that */
#define SAID_NO           (1 << (21 + 3 * me))   /* in this owner's recovery, of the entry at hand */
#define NEVER_HAD_IT      (2 * SAID_NO)
#define TOOK_COPY         (4 * SAID_NO)
#define SAID_DAMAGED      TOOK_COPY              /* shares a bit: nothing is copied until it is found */
int nodes[3];

#define is(n, facts) ((nodes[n] & (facts)) != 0)
#define count(fact) (is(0, fact) + is(1, fact) + is(2, fact))
#define set(n, facts) nodes[n] = nodes[n] | (facts)
#define clear(n, facts) nodes[n] = nodes[n] & ~(facts)
#define clearAll(facts) clear(0, facts); clear(1, facts); clear(2, facts)

/* The branches of a choice: any node, or any node with any number below 6. */
#define anyNode(step) :: step(0) :: step(1) :: step(2)
#define withAny(step, n) \
  :: step(n, 0) :: step(n, 1) :: step(n, 2) :: step(n, 3) :: step(n, 4) :: step(n, 5)
#define anyNodeAndNumber(step) withAny(step, 0) withAny(step, 1) withAny(step, 2)

/* The metadata store. */
byte nextId = 1;     /* LedgerIds */
byte openLedger;     /* Manifest: the open segment, */
byte openFirst;      /* its first index, */
byte home[WINDOWS];  /* and the ledger in which each index lives */

byte author[LEDGERS];  /* the owner that writes it */
byte rolls;
byte shown[WINDOWS] = NONE;  /* whose result a reader has seen */

hidden int i, spare;

/* THE PROMISE, part 1: a window has one result for ever, and windows are shown in order. */
inline reveal(window, result) {
  assert(shown[window] == NONE || shown[window] == result);
  assert(window == 0 || shown[window - 1] != NONE);
  shown[window] = result
}

inline order(a, b) {
  if
  :: nodes[a] > nodes[b] -> spare = nodes[a]; nodes[a] = nodes[b]; nodes[b] = spare
  :: else
  fi
}

/*
 * KNOWN_DAMAGE goes beyond the fault model: any number of disks go bad, but each node knows of it.
 * An entry may then be lost. The log must still never go on without it.
 */
#ifdef KNOWN_DAMAGE
#define isHeld(e) true
#else
#define isHeld(e) (count(HOLDS(e)) > 0)
#endif

/* Ends every step. Part 2: whoever reads a shown window from the log finds the same bytes. */
inline done() {
  for (i : 0 .. WINDOWS - 1) {
    assert(shown[i] == NONE || (shown[i] == author[home[i]] && isHeld(entry(home[i], i))))
  }
  /* No step remembers a node by its place, so states that differ only in that are made one. */
  order(0, 1); order(1, 2); order(0, 1);
  skip
}

/* ---- Storage nodes: GuardedBookie and Repair ---- */

#ifdef FORGOTTEN_FENCE
#define takes(n, ledger) (!is(n, FENCED(ledger)))
#else
#define takes(n, ledger) (!is(n, FENCED(ledger) | DISTRUSTS(ledger)))
#endif

#ifdef STOCK_RECOVERY
#define vouches(n, ledger) true
#else
#define vouches(n, ledger) (!is(n, DISTRUSTS(ledger)))
#endif

#if defined(KNOWN_DAMAGE)
#define BAD_DISKS 3
#elif defined(TWO_BAD_DISKS)
#define BAD_DISKS 2
#else
#define BAD_DISKS 1
#endif

#define lacks(n, index) ((index) < openFirst && !is(n, HOLDS(entry(home[index], index))))
#define isGarbage(ledger) (ledger < openLedger && ledger != home[0] && ledger != home[WINDOWS - 1])
#define allOf(ledger) (HOLDS(entry(ledger + 1, 0)) - HOLDS(entry(ledger, 0)))

inline distrustBelow(n, end) {
  set(n, DISTRUSTS(end) - DISTRUSTS(0));
  clear(n, FENCED(end) - FENCED(0))
}

inline restart(n) {
  d_step { !is(n, DISTRUSTS(nextId - 1)) -> distrustBelow(n, nextId); done() }
}

/* Repeated, this makes any old, wiped or damaged disk. */
inline restartWithout(n, e) {
  d_step {
    e < ENTRIES && is(n, HOLDS(e)) && (is(n, BAD) || count(BAD) < BAD_DISKS) ->
    clear(n, HOLDS(e));
    set(n, BAD);
#ifdef KNOWN_DAMAGE
    set(n, DAMAGED);
#endif
    distrustBelow(n, nextId);
    done()
  }
}

inline fetch(n, index) {
  d_step {
    lacks(n, index) && count(HOLDS(entry(home[index], index))) > 0 ->
    set(n, HOLDS(entry(home[index], index)));
    done()
  }
}

/* No segment is short: the closed ones are whole, and the open one is newer than the restart. */
inline endRepair(n) {
  d_step {
    is(n, BAD) && !lacks(n, 0) && !lacks(n, WINDOWS - 1) && !is(n, DISTRUSTS(openLedger)) ->
    clear(n, BAD | DAMAGED);
    done()
  }
}

inline delete(n, ledger) {
  d_step {
    isGarbage(ledger) ->
    clear(n, allOf(ledger) | FENCED(ledger));
#ifndef TRUST_AFTER_DELETING
    distrustBelow(n, ledger + 1);
#endif
    done()
  }
}

active proctype Storage() {
end:
  do
  anyNode(restart)
  anyNodeAndNumber(restartWithout)
  anyNodeAndNumber(fetch)
  anyNode(endRepair)
  anyNodeAndNumber(delete)
  od
}

/* ---- Owners: LedgerLogStore.takeOver, Recovery, SegmentWriter and Publisher ---- */

#ifdef NO_WRITE_BACK
#define COPIES_OF_FOUND 0
#else
#define COPIES_OF_FOUND 2
#endif

#ifdef SHOW_BEFORE_DURABLE
#define isDurable(ledger) (count(SYNCED(entry(ledger, index))) >= 1)
#else
#define isDurable(ledger) (count(SYNCED(entry(ledger, index))) >= 2)
#endif

#ifdef ROLL_ON_ONE_LEDGER
#define mayShow isDurable(mine)
#else
#define mayShow (isDurable(mine) && (nextFirst == NONE || isDurable(next)))
#endif

/* Recovery.whyWait: two damaged members may be the very two that took the entry. */
#ifdef END_AT_DAMAGE
#define allLackIt (count(SAID_NO) == 3)
#else
#define allLackIt (count(SAID_NO) == 3 && count(SAID_DAMAGED) < 2)
#endif

inline newLedger(ledger) {
  ledger = nextId;
  nextId++;
  author[ledger] = me
}

/* Manifest.continuedBy */
inline continueBy(ledger, start) {
  assert(ledger > openLedger && start >= openFirst);
  openLedger = ledger;
  openFirst = start;
  for (i : start .. WINDOWS - 1) { home[i] = ledger }
  skip
}

/* Bookies.fenceAndRead, as Recovery.find counts it. */
inline ask(n) {
  d_step {
    index < WINDOWS && !found && !is(n, SAID_NO) ->
#ifndef NO_FENCING
    set(n, (is(n, DISTRUSTS(old)) -> 0 : FENCED(old)));
#endif
    if
    :: is(n, HOLDS(entry(old, index))) -> found = true; clearAll(SAID_NO | NEVER_HAD_IT | SAID_DAMAGED)
    :: else -> set(n, SAID_NO | (vouches(n, old) -> NEVER_HAD_IT : (is(n, DAMAGED) -> SAID_DAMAGED : 0)))
    fi;
    done()
  }
}

/* Recovery.copy, which passes fences. */
inline copy(n) {
  d_step { found -> set(n, HOLDS(entry(old, index)) | TOOK_COPY); done() }
}

/* Entries arrive in any order, and more than once. A third acknowledgement changes nothing. */
inline append(n, ledger, start, at) {
  d_step {
    start <= at && at < WINDOWS && takes(n, ledger) ->
    set(n, HOLDS(entry(ledger, at)) | SYNCED(entry(ledger, at)));
    if
    :: count(SYNCED(entry(ledger, at))) >= 2 ->
       set(0, SYNCED(entry(ledger, at)));
       set(1, SYNCED(entry(ledger, at)));
       set(2, SYNCED(entry(ledger, at)))
    :: else
    fi;
    done()
  }
}
#define appendToMine(n, at) append(n, mine, first, at)
#define appendToNext(n, at) append(n, next, nextFirst, at)

/* It may stop, or pause for any time, between any two steps. It never learns that it is fenced. */
active [OWNERS] proctype Owner() {
  byte me = _pid - 1;
  byte old, mine, first, index;
  bool found;
  byte next = NONE, nextFirst = NONE;

  if
  :: me == 0 -> goto endWriting
  :: d_step { me > 0 -> old = openLedger; index = openFirst; mine = NONE }
  fi;

endRecovering:
  do
  :: d_step { mine == NONE -> newLedger(mine) }
  anyNode(ask)
  anyNode(copy)
  /* On to the next entry, also if a later one says that this one was durable. */
  :: d_step {
       index < WINDOWS &&
       ((found && count(TOOK_COPY) >= COPIES_OF_FOUND) || count(SYNCED(entry(old, index))) >= 2) ->
       index++;
       found = false;
       clearAll(SAID_NO | NEVER_HAD_IT | TOOK_COPY);
       done()
     }
  /* One compare-and-set. A loser's next try is played by another owner. */
  :: d_step {
       mine != NONE && openLedger == old &&
       (index == WINDOWS || count(NEVER_HAD_IT) >= 2 || allLackIt) ->
       continueBy(mine, index);
       first = index;
       old = 0;
       clearAll(SAID_NO | NEVER_HAD_IT | SAID_DAMAGED);
       /* ResultFeed.publishFrom: all that the log holds is published. */
       for (i : 0 .. index - 1) { reveal(i, author[home[i]]) }
       done()
     }
     break
  od;

  /* Nobody succeeds the last owner, so its writes would add states and no new case. */
endLast:
  me < OWNERS - 1;

endWriting:
  do
  anyNodeAndNumber(appendToMine)
  anyNodeAndNumber(appendToNext)
  :: d_step { index < WINDOWS && mayShow -> reveal(index, me); index++; done() }
  /* A roll-over: open a ledger, write to both, record it, and hear that it is recorded. */
  :: d_step { next == NONE && rolls < ROLLS -> rolls++; newLedger(next) }
  :: d_step { next != NONE && nextFirst == NONE -> nextFirst = index }
  :: d_step { nextFirst != NONE && openLedger == mine -> continueBy(next, nextFirst); done() }
  :: d_step {
       nextFirst != NONE && openLedger == next ->
       mine = next; first = nextFirst; next = NONE; nextFirst = NONE
     }
  od
}
