/*
 * One entry, a power cut of all, and a takeover. Up to two disks lose the entry. A machine is at
 * fault if it is too late for the writer, loses the entry, or is silent in the takeover.
 * README.md has what is checked, and the planted bugs.
 */
#ifndef MACHINES
#define MACHINES 5
#endif
#ifndef FAULTY
#define FAULTY 4
#endif
#if MACHINES == 3
#define MEMBERS 3
#else
#define MEMBERS 4
#endif
#define QUORUM (MEMBERS - 1)
#define WITNESS 4
#define COUNT(set) (set[0] + set[1] + set[2] + set[3])
#define MAY_FAIL(m) (faulty[m] || COUNT(faulty) + faulty[WITNESS] < FAULTY)
#define SETTLED(m) (m >= MACHINES || has[m] || faulty[m])

#ifdef NO_LAST_MEMBER
#define MEMBERS_SETTLED true
#else
#define MEMBERS_SETTLED (SETTLED(0) && SETTLED(1) && SETTLED(2) && SETTLED(3))
#endif
#if defined(NO_WITNESS) || defined(NO_LAST_MEMBER)
#define WITNESS_SETTLED true
#else
#define WITNESS_SETTLED (COUNT(has) == MEMBERS || SETTLED(WITNESS))
#endif
#ifdef WITNESS_TOO_EARLY
#define MAY_GET(m) true
#else
#define MAY_GET(m) (m != WITNESS || COUNT(has) >= QUORUM)
#endif
#ifdef WITNESS_UNASKED
#define WITNESS_OBJECTS false
#else
#define WITNESS_OBJECTS has[WITNESS]
#endif

bool has[5], faulty[5], silent[5], acknowledged;
byte badDisks;

init {
  byte m;
  do
  :: m = (m + 1) % MACHINES
  :: MAY_GET(m) -> has[m] = true
  :: MAY_FAIL(m) -> faulty[m] = true
  :: COUNT(has) >= QUORUM && MEMBERS_SETTLED && WITNESS_SETTLED -> acknowledged = true
  :: break
  od;

  /* From here on, `has` is what the takeover is shown. */
  for (m : 0 .. MACHINES - 1) {
    if
    :: MAY_FAIL(m) && badDisks < 2 -> faulty[m] = true; has[m] = false; badDisks++
    :: MAY_FAIL(m) -> faulty[m] = true; has[m] = false; silent[m] = true
    :: skip
    fi
  }

  if
  :: COUNT(has) == 0 && MEMBERS - COUNT(silent) >= 3 ->
    if
    :: WITNESS_OBJECTS -> assert(badDisks == 2) /* It waits for the silent member. */
    :: else -> assert(!acknowledged)            /* It ends the log. */
    fi
  :: else /* It keeps the entry, or waits for a third answer. */
  fi
}
