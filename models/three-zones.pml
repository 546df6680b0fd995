/*
 * The ways to keep a segment in three zones, from its one entry until a takeover or a roll-over
 * closes it. Member 0 shares the writer's machine. X is the entry as the writer first makes it, and
 * Y what it writes under the same id after a resume. README.md says what is left out;
 * scripts/models checks it.
 *
 * Names in comments are classes of the server. Each #ifdef plants a bug that must be found.
 */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef RECEIPT
#define RECEIPT 3 /* so many copies make a receipt */
#endif
#ifndef HEARD
#define HEARD 2 /* so many members must answer to close the segment */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 1 /* with 2, no machine is resumed */
#endif

#define X 1
#define Y 2
#define NEVER 3 /* an answer: it never had the entry */
#define UNSURE 4 /* it may have lost it */

#define HEAD 1
#define bitOf(m) (1 << (m))
#define has(set, m) ((set) >> (m) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define anyMember(step) :: step(0) :: step(1) :: step(2) :: step(3) :: step(4) :: step(5)

byte disk[6];
byte fenced, announced, restarted, bad; /* sets of members */
byte givenUp;                           /* likewise; each counts as a bad disk */
byte acked;                             /* the version that has a receipt */
byte passedOn;                          /* the versions that the head has ever synced */
bool closed;
byte kept;                              /* the version with which the log goes on, or 0 */

/* The writer's memory. */
byte pending;                           /* its version, or 0 until it has made one */
byte synced, agreeing;                  /* sets of members */
bool rolling, resumed;

hidden byte i;

/* THE PROMISE, checked after every step. */
#define done assert(!closed || acked == 0 || acked == kept)

/* ---- The writer and the members: LedgerWriter and GuardedBookie ---- */

#if defined(NO_HEAD) || MEMBERS > 3
#define isInTurn(m, v) true
#else
#define isInTurn(m, v) (m == HEAD || has(passedOn, v))
#endif

inline take(m, v) {
  if
  :: disk[m] == X + Y - v -> fenced = fenced | bitOf(m)
  :: else -> disk[m] = v; passedOn = passedOn | (m == HEAD -> bitOf(v) : 0)
  fi
}

#define takes(m) (m < MEMBERS && !has(fenced | restarted, m))

inline append(m) {
  d_step {
    takes(m) && pending != 0 && isInTurn(m, pending) && (rolling || !has(announced, m)) ->
    take(m, pending);
    synced = synced | (disk[m] == pending -> bitOf(m) : 0);
    if
    :: size(synced) >= RECEIPT -> assert(acked != X + Y - pending); acked = pending
    :: else
    fi;
    done
  }
}

/* What was sent before the resume may still arrive. */
inline straggle(m) {
  d_step { takes(m) && resumed && isInTurn(m, X) && !has(announced, m) -> take(m, X); done }
}

/* ---- A roll-over, which takes the pending entry along: SegmentWriter and EndCheck ---- */

#ifdef NO_END_CHECK
#define agrees(m) true
#elif defined(END_CHECK_ONLY_COUNTS)
#define agrees(m) (disk[m] == 0 || pending != 0)
#else
#define agrees(m) (disk[m] == 0 || disk[m] == pending)
#endif

#ifdef NO_ANNOUNCEMENT
#define noted(m) 0
#else
#define noted(m) bitOf(m)
#endif

inline announce(m) {
  d_step {
    m < MEMBERS && !closed && agrees(m) ->
    rolling = true;
    announced = announced | noted(m);
    agreeing = agreeing | bitOf(m)
  }
}

/* ---- The faults ---- */

/* Among more than three, all but the first are alike. */
#define mayGoBack(m) (m < (MEMBERS == 3 -> 3 : 2) && (has(bad, m) || size(bad) < BAD_DISKS))

inline restart(m) {
  d_step { MEMBERS == 3 && m < MEMBERS -> restarted = restarted | bitOf(m) }
}

inline restartEmpty(m) {
  d_step { mayGoBack(m) -> bad = bad | bitOf(m); restarted = restarted | bitOf(m); disk[m] = 0 }
}

inline giveUp(m) {
  d_step { BAD_DISKS > 1 && mayGoBack(m) -> bad = bad | bitOf(m); givenUp = givenUp | bitOf(m) }
}

inline resume(m) {
  d_step {
    BAD_DISKS == 1 && mayGoBack(m) && !resumed ->
    bad = bad | bitOf(m);
    disk[m] = 0;
    fenced = fenced & ~bitOf(m);
    announced = announced & ~bitOf(m);
    restarted = restarted & ~bitOf(m);
    if
    :: m == 0 -> resumed = true; pending = 0; synced = 0; agreeing = 0; rolling = false
    :: else
    fi;
    done
  }
}

active proctype Segment() {
endless:
  do
  :: d_step { pending == 0 && !rolling -> pending = (resumed -> Y : X) }
  anyMember(append)
  anyMember(straggle)
#ifndef ONLY_TAKEOVER
  anyMember(announce)
#endif
  :: d_step { !closed && size(agreeing) >= HEARD -> closed = true; kept = pending; done }
  anyMember(restart)
  anyMember(restartEmpty)
  anyMember(giveUp)
  anyMember(resume)
  od
}

/* ---- A takeover: Recovery, EntryPoll and WriteBack ---- */

#define heard size(said[X] | said[Y] | said[NEVER] | said[UNSURE])

#if MEMBERS == 3
#define wins(v) (said[v] != 0)
/* Witnesses also asks for a member that seems sound, which only makes it wait more often. */
#define isDenied (size(said[NEVER]) >= HEARD || size(said[NEVER] | said[UNSURE] | givenUp) == 3)
#else
/* As in four-copies.pml, which also has the write-back and the readers of more than three. */
#define wins(v) (said[v] != 0 && heard >= HEARD && said[X + Y - v] >> 1 == 0)
#define isDenied (size(said[NEVER] | said[UNSURE]) >= HEARD)
#endif

inline ask(m) {
  d_step {
    m < MEMBERS && !closed && !has(said[X] | said[Y] | said[NEVER] | said[UNSURE], m) ->
    fenced = fenced | bitOf(m);
    i = (disk[m] != 0 -> disk[m] : (has(restarted, m) -> UNSURE : NEVER));
    said[i] = said[i] | bitOf(m)
  }
}

inline keep(v) {
  d_step { !closed && wins(v) -> closed = true; kept = v; done }
}

active proctype Takeover() {
  byte said[5]; /* by answer, the members that gave it */

endless:
  do
#ifndef ONLY_ROLL_OVER
  anyMember(ask)
#endif
  :: keep(X)
  :: keep(Y)
  :: d_step { !closed && isDenied -> closed = true; done }
  /* Three members have no digest, so a reader believes any of them. */
  :: d_step {
       MEMBERS == 3 ->
       assert((disk[0] | disk[1] | disk[2]) != X + Y)
     }
  od
}
