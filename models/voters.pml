/*
 * The metadata voters, of which one goes back in time once, with its disk or with its memory too.
 * README.md says what is checked, and how each step maps to the code.
 *
 * A write is a number that is used once, so equal numbers mean equal contents. Voter 0 leads
 * epoch 1 at the start, and may write. One later election is followed through to the end.
 */
#ifndef VOTERS
#define VOTERS 5
#endif
#ifndef WRITES
#define WRITES 3 /* in all versions together */
#endif
#define QUORUM (VOTERS / 2 + 1)
#define COVER (VOTERS - QUORUM + 1) /* so many include one of every quorum */
#define ALL ((1 << VOTERS) - 1)
#define NOBODY VOTERS
#define IN(set, v) (((set) >> (v)) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4) + IN(set, 5))

/* A log is its last write. Each write knows the one before it, so the writes form a tree. */
byte parent[WRITES + 1];
byte length[WRITES + 1];
byte holds[WRITES + 1]; /* the set of writes in the log that ends with this one */
byte writes;

byte last[VOTERS];
byte wiped; /* the set of voters that have dropped their files */
byte connected = ALL; /* the set of voters to which the leader of epoch 1 still sends */
byte leader; /* of epoch 2 once it has begun */
byte epoch = 1;
byte entered; /* the set of voters in epoch 2 */

byte committed; /* the last write that a client was told of; no voter reads it */
byte machine = NOBODY; /* whose snapshot was taken */
byte snapshot;
bool goneBack;
bool missed; /* its snapshot lacks a committed write */

#define HAS(v, write) ((write) == 0 || IN(holds[last[v]], write))
#define PREFIX(a, b) HAS(b, last[a])
#define DIFFER(a, b) (!PREFIX(a, b) && !PREFIX(b, a))
#define AHEAD(a, b) (length[last[a]] > length[last[b]])

#ifdef ELECT_BY_POSITION
#define RIVAL(a, b) false
#else
#define RIVAL(a, b) DIFFER(a, b)
#endif

/* The assumption: a resumed leader that has forgotten a commit finds no quorum in its old term. */
#ifdef UNNOTICED_TERM
#define MAY_COMMIT true
#else
#define MAY_COMMIT !(machine == 0 && missed)
#endif

/* The other: if the resumed machine still passes for proven, a voter beyond its quorum is heard. */
#if defined(UNNOTICED_ELECTION)
#define CHECKED (opposers == 0)
#elif defined(BARE_QUORUM_INSISTS)
#define CHECKED (SIZE(heard) > QUORUM)
#else
#define CHECKED (SIZE(heard) > QUORUM && opposers == 0)
#endif
#define HONEST(set) (!goneBack || !IN(set, machine))
#define PROVEN_QUORUM \
  (SIZE(backers) == QUORUM && (backers & wiped) == 0 && (HONEST(backers) || CHECKED))

hidden byte v, count, backers, opposers;
byte one, heard;

inline anyVoter() {
  select (one : 0 .. VOTERS - 1)
}

inline dropFiles(voter) {
  last[voter] = 0;
  wiped = wiped | (1 << voter);
  connected = connected & ~(1 << voter)
}

/* Fails if the two take different logs for the same, or the follower's for a part of the leader's. */
inline follow(voter) {
#ifndef SYNC_BY_POSITION
  if
  :: DIFFER(voter, leader) -> dropFiles(voter)
  :: else
  fi;
#endif
  assert(!DIFFER(voter, leader));
  last[voter] = last[leader];
  entered = entered | (1 << voter)
}

active proctype cluster() {
end:
  do
  /* The leader logs a write. It may do so alone, and also after a resume. */
  :: d_step {
       epoch == 1 && IN(connected, 0) && writes < WRITES;
       writes++;
       parent[writes] = last[0];
       length[writes] = length[last[0]] + 1;
       holds[writes] = holds[last[0]] | (1 << writes);
       last[0] = writes
     }
  /* A follower logs its next write, if what it has is a part of the leader's log. */
  :: atomic {
       epoch == 1 && IN(connected, 0);
       anyVoter();
       d_step {
         if
         :: IN(connected, one) && PREFIX(one, 0) && AHEAD(0, one) ->
            v = last[0];
            do
            :: parent[v] != last[one] -> v = parent[v]
            :: else -> break
            od;
            last[one] = v
         :: else
         fi;
         one = 0
       }
     }
  /* A quorum has logged the write after the last committed one of the leader's log. */
  :: atomic {
       epoch == 1 && IN(connected, 0) && writes > 0;
       select (one : 1 .. WRITES);
       d_step {
         count = 0;
         for (v : 0 .. VOTERS - 1) { count = count + HAS(v, one) };
         if
         :: HAS(0, one) && count >= QUORUM && !IN(holds[committed], one) && MAY_COMMIT ->
            assert(committed == 0 || IN(holds[one], committed));
            committed = one
         :: else
         fi;
         one = 0
       }
     }
  :: atomic {
       epoch == 1 && machine == NOBODY;
       anyVoter();
       machine = one;
       snapshot = last[one];
       one = 0
     }
  /* With its memory, a leader goes on writing. A restart is the case in which it does not. */
  :: d_step {
       epoch == 1 && machine != NOBODY && !goneBack;
       goneBack = true;
       last[machine] = snapshot;
       missed = !HAS(machine, committed);
       snapshot = 0
     }
  /* The leader of the epoch hears of another version, so it knows that it has gone back. */
  :: atomic {
       epoch == 1;
       anyVoter();
       if
#ifdef FOLLOWER_YIELDS
       :: DIFFER(0, one) -> dropFiles(one)
#else
       :: DIFFER(0, one) -> dropFiles(0)
#endif
       :: else
       fi;
       one = 0
     }
  /* Any voter stands for election, and hears any set of voters. */
  :: atomic {
       epoch == 1;
       anyVoter();
       select (heard : 0 .. ALL);
       d_step {
         backers = 0;
         opposers = 0;
         for (v : 0 .. VOTERS - 1) {
           if
           :: IN(heard, v) && (AHEAD(v, one) || RIVAL(v, one)) -> opposers = opposers | (1 << v)
           :: IN(heard, v) && !(AHEAD(v, one) || RIVAL(v, one)) -> backers = backers | (1 << v)
           :: else
           fi
         };
         if
         :: IN(heard, one) && (SIZE(backers) > COVER || PROVEN_QUORUM) ->
            assert(HAS(one, committed));
            epoch = 2;
            leader = one;
            entered = 1 << one
         :: else
         fi;
         one = 0;
         heard = 0
       }
     }
  :: atomic {
       epoch == 2;
       anyVoter();
       d_step {
         follow(one);
         one = 0
       }
     }
  od
}
