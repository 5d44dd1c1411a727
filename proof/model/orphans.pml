/*
 * Finding orphans in tables' own folders, without reading any table's metadata (rule R12).
 *
 * One owner uploads for two tables that exist and one that it is creating. At any step its epoch may end in a split,
 * which parts the tables, a table may be dropped, and a bucket may be added, which gives every table a second folder.
 * The old owner carries on. Each child then sweeps the ended epoch, by its ledger.
 *
 * Nothing live may be deleted, and whatever was stored before the sweeps began must end up live or deleted. Define at
 * most one FLAW_* to break a rule.
 */

#define UPLOADS 4
#define NEW 2                        /* the table that is being created, in the lower half */
#define TABLE_OF(n) (n == 3 -> NEW : (n == 2 -> 1 : 0))
#define CHILD_OF(t) (t == 1 -> 1 : 0)
#define BIT(n) (1 << n)

/* The log's state. Sets of tables and of upload ids are bytes. */
bool ended;
byte tables = 3;
byte sealed;
byte dropped;
byte announced;                      /* upload ids that a creation has logged in advance */
byte committed;                      /* the ledger */

/* The store. A key gives its table, bucket, epoch and upload id. */
byte buckets = 1;
byte stored;
byte bucketOf[UPLOADS];

byte live;
byte inTime;                         /* stored before anybody looked */
bool looked;
byte sweeps;
byte emptied;                        /* dropped tables whose folders are gone */

hidden byte i;

inline remove(n) {
  assert((live & BIT(n)) == 0);
  stored = stored & ~BIT(n)
}

/* A checkpoint's pass uploads beside its seal, so nothing in the log need show that it began. */
proctype Upload(byte n) {
  byte t = TABLE_OF(n);
#ifndef FLAW_CREATE_UNANNOUNCED
  if
  :: t == NEW -> d_step { !ended -> announced = announced | BIT(n) }
  :: else
  fi;
#endif
  if
  :: bucketOf[n] = 0
  :: d_step { buckets == 2 -> bucketOf[n] = 1 }
  fi;
  d_step { stored = stored | BIT(n); inTime = inTime | (looked -> 0 : BIT(n)) }
  d_step {
    !ended && (dropped & BIT(t)) == 0 ->
    assert(stored & BIT(n));
    committed = committed | BIT(n); live = live | BIT(n); tables = tables | BIT(t)
  }
}

active proctype Events() {
  do
  :: d_step { !ended -> ended = true }
  :: d_step { buckets == 1 -> buckets = 2 }
  :: d_step { !ended && sealed == 0 -> sealed = 3 }
  :: d_step { dropped == 0 -> dropped = 1; tables = tables & ~1; live = live & ~3 }
  od
}

#ifdef FLAW_SWEEP_SEALED_ONLY
#define LISTED (tables & sealed)
#else
#define LISTED tables
#endif

#ifdef FLAW_NEWEST_FOLDER_ONLY
#define IN_A_LISTED_BUCKET(n) (bucketOf[n] == buckets - 1)
#else
#define IN_A_LISTED_BUCKET(n) true
#endif

#ifdef FLAW_LOWER_CHILD_SWEEPS_ALONE
#define HAS_THE_LEDGER(c) (c == 0)
#else
#define HAS_THE_LEDGER(c) true
#endif

#define IS_LOOKED_FOR(n, c) ((announced & BIT(n)) || (CHILD_OF(TABLE_OF(n)) == c && (LISTED & BIT(TABLE_OF(n)))))

/* One listing at a time, between which tables can be dropped. */
proctype Sweep(byte child) {
  byte n, orphans;
  d_step {
#ifndef FLAW_SWEEP_BEFORE_THE_END
    ended ->
#endif
    looked = true; orphans = ~committed
  }
  for (n : 0 .. UPLOADS - 1) {
    d_step {
      if
      :: (orphans & BIT(n)) && IN_A_LISTED_BUCKET(n) && HAS_THE_LEDGER(child) && IS_LOOKED_FOR(n, child) -> remove(n)
      :: else
      fi
    }
  }
  sweeps++
}

/* No sweep knows of a dropped table, so its folders go whole. */
active proctype Trash() {
  d_step {
    dropped != 0 ->
    looked = true;
    for (i : 0 .. 1) {
      if
#ifdef FLAW_DROP_KEEPS_THE_FOLDER
      :: committed & BIT(i) -> remove(i)
#else
      :: stored & BIT(i) -> remove(i)
#endif
      :: else
      fi
    }
    emptied = dropped
  }
}

/* OnlyLiveDataRemains. */
active proctype Auditor() {
  d_step { sweeps == 2 && emptied == dropped -> assert((stored & inTime & ~live) == 0) }
}

init {
  atomic { run Upload(0); run Upload(1); run Upload(2); run Upload(3); run Sweep(0); run Sweep(1) }
}
