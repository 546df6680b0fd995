/*
 * One segment with four members, from its first entry until it is closed and read. Member 0 shares
 * the writer's machine. If that machine is resumed from a snapshot, the writer uses the same ids
 * again: branch X is what it wrote before, and branch Y what it writes afterwards. log.pml has the
 * rest of a log's life. README.md says what is left out; scripts/models checks it.
 *
 * Names in comments are classes of the server. Each #ifdef plants a bug that must be found.
 */

#ifndef ENTRIES
#define ENTRIES 1 /* 2 at most */
#endif
#ifndef TAKERS
#define TAKERS 1 /* takeovers, which may overlap */
#endif
#ifndef RESUMED
#define RESUMED 15 /* as a set, the machines that may be; with fewer than all, no disk is old */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 1 /* with 2, no machine is resumed */
#endif

#define X 1
#define Y 2
#define NOTHING 3 /* an answer without the entry; 0 is no answer */
#define OPEN 255

#define held(m, e) disk[(m) * ENTRIES + (e)]
#define bitOf(m) (1 << (m))
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define anyMember(step) :: step(0) :: step(1) :: step(2) :: step(3)

byte disk[4 * ENTRIES];
byte refusing;              /* the members that are fenced, or have restarted */
byte bad;                   /* the machines that have gone back */
bool resumed;               /* the writer's has, with its memory */
byte synced[2 * ENTRIES];   /* by branch and entry, the members that have told the writer so */
byte acked[ENTRIES];        /* the branch whose entry has a receipt */
byte end = OPEN;            /* Manifest: where the segment is closed, */
byte kept[ENTRIES];         /* and with which entries. The last stands for the digest. */

hidden byte i, j;

#define outside(e, v) ((held(1, e) == v) + (held(2, e) == v) + (held(3, e) == v))

/* ProvenRead: an entry is read from one member if it leads up to the digest there. */
#ifdef NO_DIGEST
#define isProven(m, e) (held(m, e) != 0)
#else
#define isProven(m, e) (held(m, e) == held(m, end - 1) && held(m, end - 1) == kept[end - 1])
#endif

/* THE PROMISE, checked after every step. */
inline done() {
  for (i : 0 .. ENTRIES - 1) {
    if
    :: end != OPEN && i < end ->
       /* What has a receipt is kept, the log follows one branch, and a copy is left. */
       assert(acked[i] == 0 || acked[i] == kept[i]);
       assert(kept[i] == kept[0]);
       assert(held(0, i) == kept[i] || outside(i, kept[i]) > 0);
       /* No reader is given the other version, by one member or by two that agree. */
       for (j : 0 .. 3) { assert(!isProven(j, i) || held(j, i) == kept[i]) }
       assert(outside(i, X + Y - kept[i]) < 2)
    :: end != OPEN && i >= end -> assert(acked[i] == 0)
    :: else -> assert(acked[i] == 0 || outside(i, X + Y - acked[i]) < 2)
    fi
  }
  skip
}

/* ---- The writer and the members: LedgerWriter and GuardedBookie ---- */

#ifdef RECEIPT_AT_TWO
#define QUORUM 2
#else
#define QUORUM 3
#endif

#ifdef IN_ORDER
#define isInTurn(m, v, e) ((e == 0 || held(m, 0) == v) && (v == Y || !resumed))
#else
#define isInTurn(m, v, e) true
#endif

/* Unless IN_ORDER, entries arrive in any order, those of branch X also after the resume. */
inline append(m, v, e) {
  d_step {
    e < ENTRIES && (v == X || resumed) && isInTurn(m, v, e) && !(refusing & bitOf(m)) ->
    if
    :: held(m, e) == X + Y - v -> refusing = refusing | bitOf(m)
    :: else ->
       held(m, e) = v;
       synced[(v - 1) * ENTRIES + e] = synced[(v - 1) * ENTRIES + e] | bitOf(m)
    fi;
    /* A fourth acknowledgement changes nothing. */
    if
    :: size(synced[(v - 1) * ENTRIES + e]) >= QUORUM -> synced[(v - 1) * ENTRIES + e] = 15
    :: else
    fi;
    for (i : 0 .. ENTRIES - 1) {
      if
      :: size(synced[(v - 1) * ENTRIES + i]) >= QUORUM && (i == 0 || acked[0] == v) ->
         assert(acked[i] != X + Y - v);
         acked[i] = v
      :: else
      fi
    }
    done()
  }
}
#define appendX0(m) append(m, X, 0)
#define appendX1(m) append(m, X, 1)
#define appendY0(m) append(m, Y, 0)
#define appendY1(m) append(m, Y, 1)

#define mayGoBack(m) ((RESUMED & bitOf(m)) && ((bad & bitOf(m)) || size(bad) < BAD_DISKS))

/* An old disk: the member restarts, and so refuses appends. */
inline restartEmpty(m) {
  d_step {
    RESUMED == 15 && mayGoBack(m) ->
    bad = bad | bitOf(m);
    refusing = refusing | bitOf(m);
    for (i : 0 .. ENTRIES - 1) { held(m, i) = 0 }
    done()
  }
}

/* A resumed machine: the member forgets its fence too, and notices nothing. */
inline resume(m) {
  d_step {
    BAD_DISKS == 1 && mayGoBack(m) ->
    bad = bad | bitOf(m);
    resumed = resumed || m == 0;
    refusing = refusing & ~bitOf(m);
    for (i : 0 .. ENTRIES - 1) { held(m, i) = 0 }
    done()
  }
}

active proctype Segment() {
endless:
  do
  anyMember(appendX0)
  anyMember(appendX1)
  anyMember(appendY0)
  anyMember(appendY1)
  anyMember(restartEmpty)
  anyMember(resume)
  od
}

/* ---- Takeovers: Recovery, Poll and WriteBack ---- */

#define said(v) ((answer[0] == v) + saidOutside(v))
#define saidOutside(v) ((answer[1] == v) + (answer[2] == v) + (answer[3] == v))
#define heard (4 - said(0))

#if defined(TWO_ANSWERS)
#define ENOUGH 2
#elif defined(ALL_ANSWER)
#define ENOUGH 4
#else
#define ENOUGH 3
#endif

#define wins(v) \
  (saidOutside(v) >= 2 || \
   (heard >= ENOUGH && saidOutside(X + Y - v) == 0 && (saidOutside(v) > 0 || answer[0] == v)))

#ifdef OWN_MEMBER_VOTES
#define VOTERS 15
#else
#define VOTERS 14
#endif

#ifdef TIE_ENDS_THE_LOG
#define isSettledTie (heard >= 3)
#else
#define isSettledTie (heard == 4)
#endif
#define noneWins \
  (said(NOTHING) >= ENOUGH || (isSettledTie && saidOutside(X) == 1 && saidOutside(Y) == 1))

#ifdef NO_CHAIN
#define follows(v) true
#else
#define follows(v) (index == 0 || v == first)
#endif

inline ask(m) {
  d_step {
    end == OPEN && index < ENTRIES && found == 0 && answer[m] == 0 ->
    refusing = refusing | bitOf(m);
    answer[m] = (held(m, index) == 0 -> NOTHING : held(m, index))
  }
}

inline choose(v) {
  d_step {
    found == 0 && wins(v) -> found = v;
    for (i : 0 .. 3) { answer[i] = 0 }
    skip
  }
}

/* Bookies.offer: a member keeps the version that it has. It may arrive after the close. */
inline offer(m) {
  d_step {
    found != 0 && follows(found) && !((took | rivals) & bitOf(m)) ->
    refusing = refusing | bitOf(m);
    if
#ifndef OFFER_OVERWRITES
    :: held(m, index) == X + Y - found -> rivals = rivals | bitOf(m)
#endif
    :: else -> held(m, index) = found; took = took | bitOf(m)
    fi;
    done()
  }
}

/* It may stop, or pause for any time, between any two steps. */
active [TAKERS] proctype Takeover() {
  byte answer[4];
  byte index, found, first, last, took, rivals;

endless:
  do
  anyMember(ask)
  :: choose(X)
  :: choose(Y)
  anyMember(offer)
  :: d_step {
       size(took | rivals) >= 3 && size(took & VOTERS) >= 2 ->
       first = (index == 0 -> found : first);
       last = found;
       index++;
       found = 0; took = 0; rivals = 0
     }
  /* One compare-and-set. */
  :: d_step {
       end == OPEN && (index == ENTRIES || noneWins || (found != 0 && !follows(found))) ->
       end = index;
       kept[0] = first;
       kept[ENTRIES - 1] = last;
       done()
     }
     break
  od
}
