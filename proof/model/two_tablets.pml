/*
 * One table of two tablets: seal, merge, publish, scan and deletion, while each shard changes owner once.
 *
 * Tablet 0 lies in the table's home shard and tablet 1 in another. A shard's log is taken as given: a record is one
 * atomic step, and counts only if its sender's epoch is still the shard's. Any process may stop for ever between two
 * steps, which stands for a pause, a crash or a cut. Rows and files are bits, so a set of either is a byte.
 *
 * Define one of PUBLISH, CHECKPOINT, SCAN and DELETE to choose what is examined, and at most one FLAW_* to break a rule.
 */

#define HOME 0
#define SLOT(t, g) ((t) * 4 + (g))  /* generations 1 to 3 of each tablet */
#define FILES 6

/* Each tablet's part of its shard's manifest. */
byte epoch[2];
byte open[2] = 1;
byte merged[2];                     /* generations through this one have a Merged record */
byte retired[2];                    /* and those through this one have left the manifest */
byte rows[8];                       /* by generation */
byte fileOf[8];                     /* by generation: the data file that its Merged record names */
byte openAtTakeover[2];             /* what a deposed owner still believes */

/* The home's pointer to the base table. */
byte version;
byte published[2];
byte baseFiles;

/* The store. A file's name gives its tablet and epoch, and is never used twice. */
byte stored;
byte fileRows[FILES];
byte fileFrom[FILES];
byte fileTo[FILES];
#define TABLET_OF(f) (f < 2 -> 0 : 1)
#define EPOCH_OF(f) (f == 0 || f == 2 || f == 3 -> 0 : 1)

byte acknowledged;
byte committed;                     /* files that a Merged record has ever named, which the home may be offered */

hidden byte i;
hidden byte sum;

/* Adds rows to a result that must not hold them yet. */
#define ADD_ONCE(result, more) assert((result & more) == 0); result = result | more

inline addRowsOfFiles(result, files) {
  for (i : 0 .. FILES - 1) {
    if
    :: files & (1 << i) -> ADD_ONCE(result, fileRows[i])
    :: else
    fi
  }
}

/* The files of a tablet's committed merges that it has not retired. */
inline addUnretiredFiles(result, t) {
  for (i : retired[t] + 1 .. merged[t]) { result = result | (1 << fileOf[SLOT(t, i)]) }
}

inline seal(t) {
  if
  :: rows[SLOT(t, open[t])] != 0 -> open[t]++
  :: else
  fi
}

inline append(t, row) {
  d_step { rows[SLOT(t, open[t])] = rows[SLOT(t, open[t])] | row; acknowledged = acknowledged | row }
}

active proctype Writer() {
  append(1, 1);
  append(0, 2);
  append(1, 4)
}

/* Background sealing, the trimming of published generations, and takeovers. */
inline upkeep(t) {
  if
  :: d_step { rows[SLOT(t, open[t])] != 0 -> open[t]++ }
#ifdef FLAW_RETIRE_WHEN_MERGED
  :: d_step { retired[t] < merged[t] -> retired[t] = merged[t] }
#else
  :: d_step { retired[t] < published[t] -> retired[t] = published[t] }
#endif
  :: d_step { epoch[t] == 0 -> epoch[t] = 1;
#ifdef FLAW_SEAL_SKIPS_THE_LOG
       openAtTakeover[t] = open[t]
#endif
     }
  fi
}

active proctype Shards() {
  do
  :: upkeep(0)
  :: upkeep(1)
  od
}

/* One pass, which writes the file with its number. Two passes of one epoch may overlap on tablet 1. */
proctype Pass(byte f) {
  byte t = TABLET_OF(f);
  d_step {
    epoch[t] == EPOCH_OF(f) && merged[t] + 1 < open[t] ->
    fileFrom[f] = merged[t] + 1;
    fileTo[f] = open[t] - 1;
    for (i : fileFrom[f] .. fileTo[f]) { fileRows[f] = fileRows[f] | rows[SLOT(t, i)] }
#ifndef FLAW_COMMIT_BEFORE_UPLOAD
    stored = stored | (1 << f)
#endif
  }
  d_step {
#ifndef FLAW_COMMIT_WITHOUT_CLAIM
    epoch[t] == EPOCH_OF(f) &&
#endif
#ifndef FLAW_MERGE_ANY_RANGE
    fileFrom[f] == merged[t] + 1 &&
#endif
    true ->
    assert(fileFrom[f] > merged[t]);  /* MergeCommitsAtMostOnce */
    for (i : fileFrom[f] .. fileTo[f]) { fileOf[SLOT(t, i)] = f }
    merged[t] = fileTo[f];
    committed = committed | (1 << f)
  }
}

#ifdef FLAW_PUBLISH_ANY_RANGE
#define OFFERED(f) (committed & (1 << f))
#else
#define OFFERED(f) ((committed & (1 << f)) && fileFrom[f] == published[TABLET_OF(f)] + 1)
#endif

inline buildVersion() {
  if
  :: OFFERED(0) -> f = 0
  :: OFFERED(1) -> f = 1
  :: OFFERED(2) -> f = 2
  :: OFFERED(3) -> f = 3
  :: OFFERED(4) -> f = 4
  :: OFFERED(5) -> f = 5
  fi;
  assert((baseFiles & (1 << f)) == 0);  /* MergeCommitsAtMostOnce */
  parent = version; builtAt = epoch[HOME]; files = baseFiles | (1 << f);
  marks[0] = published[0]; marks[1] = published[1]; marks[TABLET_OF(f)] = fileTo[f]
}

inline swapPointer() {
  if
#ifdef FLAW_PUBLISH_ON_ANY_PARENT
  :: builtAt == epoch[HOME] ->
#else
  :: builtAt == epoch[HOME] && parent == version ->
#endif
     version++; baseFiles = files; published[0] = marks[0]; published[1] = marks[1]
  :: else
  fi;
  f = 0; parent = 0; files = 0; marks[0] = 0; marks[1] = 0; builtAt = 0
}

/*
 * Builds a version on the current one from any offer, however old, and then tries to swap the pointer. A swap that
 * succeeds might as well have been built at that instant, so only PUBLISH pays for two publishers of two steps each.
 */
proctype Publisher() {
  byte f, parent, files, marks[2], builtAt;
  do
#ifdef PUBLISH
  :: atomic { buildVersion() }; atomic { swapPointer() }
#else
  :: atomic { buildVersion(); swapPointer() }
#endif
  od
}

/* AcknowledgedRowsAppearOnce, of the durable state, at every step. */
active proctype Auditor() {
  byte files;
  do
  :: d_step {
    sum = 0;
    files = baseFiles;
    addUnretiredFiles(files, 0);
    addUnretiredFiles(files, 1);
    assert((files & stored) == files);
    addRowsOfFiles(sum, files);
    for (i : merged[0] + 1 .. open[0]) { ADD_ONCE(sum, rows[SLOT(0, i)]) }
    for (i : merged[1] + 1 .. open[1]) { ADD_ONCE(sum, rows[SLOT(1, i)]) }
    assert(sum == acknowledged);
    files = 0
  }
  od
}

#ifdef CHECKPOINT
inline sealForTicket(t) {
  if
  :: d_step { seal(t); ticket[t] = open[t] - 1 }
#ifdef FLAW_SEAL_SKIPS_THE_LOG
  :: d_step { epoch[t] == 1 -> ticket[t] = openAtTakeover[t] - 1 }
#endif
  fi
}

/* CheckpointCoversEarlierWrites. */
active proctype Checkpoint() {
  byte wanted, ticket[2];
  wanted = acknowledged;
  sealForTicket(0);
  sealForTicket(1);
  d_step {
#ifdef FLAW_DONE_WHEN_MERGED
    merged[0] >= ticket[0] && merged[1] >= ticket[1] ->
#else
    published[0] >= ticket[0] && published[1] >= ticket[1] ->
#endif
    sum = 0;
    addRowsOfFiles(sum, baseFiles);
    assert((sum & wanted) == wanted)
  }
}
#endif

#ifdef SCAN
inline readTablet(t) {
  d_step {
    mark[t] = retired[t];
    for (i : retired[t] + 1 .. open[t]) { seen[SLOT(t, i)] = rows[SLOT(t, i)] }
    skip
  }
}

inline readBase() {
  d_step { files = baseFiles; covered[0] = published[0]; covered[1] = published[1] }
}

#ifdef FLAW_SCAN_SKIPS_NOTHING
#define FIRST_TO_READ(t) (mark[t] + 1)
#else
#define FIRST_TO_READ(t) (covered[t] + 1)
#endif

/* AcknowledgedRowsAppearOnce, as a reader finds it. */
active proctype Scan() {
  byte wanted, files, mark[2], covered[2], seen[8];
  wanted = acknowledged;
#ifdef FLAW_SCAN_BASE_FIRST
  readBase(); readTablet(0); readTablet(1);
#else
  readTablet(0); readTablet(1); readBase();
#endif
  d_step {
    sum = 0;
    addRowsOfFiles(sum, files);
    for (i : FIRST_TO_READ(0) .. 3) { ADD_ONCE(sum, seen[SLOT(0, i)]) }
    for (i : FIRST_TO_READ(1) .. 3) { ADD_ONCE(sum, seen[SLOT(1, i)]) }
    assert((sum & wanted) == wanted)
  }
}
#endif

#ifdef DELETE
inline lookAtTablets() {
  d_step { addUnretiredFiles(referred, 0); skip }
  d_step { addUnretiredFiles(referred, 1); skip }
}

#ifdef FLAW_DELETE_BY_AGE
#define CANNOT_BE_COMMITTED(f) true
#else
#define CANNOT_BE_COMMITTED(f) (EPOCH_OF(f) < epoch[TABLET_OF(f)])
#endif

/* Deletes orphans. The Auditor sees it if one was live. */
active proctype Sweep() {
  byte candidates, referred;
  d_step {
    for (i : 0 .. FILES - 1) {
      if
      :: (stored & (1 << i)) && CANNOT_BE_COMMITTED(i) -> candidates = candidates | (1 << i)
      :: else
      fi
    }
    skip
  }
#ifdef FLAW_SWEEP_HOME_FIRST
  referred = baseFiles;
  lookAtTablets();
#else
  lookAtTablets();
  referred = referred | baseFiles;
#endif
  stored = stored & ~(candidates & ~referred)
}
#endif

init {
  atomic {
    run Pass(0); run Pass(1); run Pass(2); run Pass(3); run Pass(4); run Pass(5);
#ifdef PUBLISH
    run Publisher();
#endif
    run Publisher()
  }
}
