/*
 * A shard's log as a chain of segments in two buckets, with several writes in flight.
 *
 * Node 0 owns the first segment. A PUT that was sent may land at any later time, and more than once, so it lands here
 * when somebody looks. A trimmed key may show anything that was ever sent to it. The true history is made of the first
 * object to land at each key, and a node is `astray` once it has applied any other.
 *
 * An owner may have stored a snapshot of any state that it served. A marker only ever makes a node start over, which it
 * may do anyway. So snapshot, marker and trim all happen here at the last moment, as a false object is met.
 */

#if defined(TAKEOVER)
#define NODES 3
#define WRITES(n) (n == 0 -> 2 : 1)
#define CLAIMS(n) (n == 0 -> 0 : 1)
#elif defined(RECLAIM)
#define WRITES(n) (n == 0 -> 2 : 1)
#define CLAIMS(n) (n == 0 -> 1 : 2)
#elif defined(LINK_AHEAD)
#define WRITES(n) (n == 0 -> 3 : 1)
#define CLAIMS(n) (n == 0 -> 0 : 2)
#define AHEAD 2
#elif defined(MOVE)
#define WRITES(n) (n == 0 -> 2 : 1)
#define CLAIMS(n) (n != 0)
#define MOVES 2
#elif defined(MOVE_AND_RECLAIM)
#define WRITES(n) (n == 0 -> 2 : 1)
#define CLAIMS(n) 1
#define MOVES 1
#elif defined(HAND_OVER)
#define NODES 3
#define WRITES(n) (n == 0 -> 2 : 1)
#define CLAIMS(n) (n == 2)
#else /* SPLIT, PACKS and ANSWERS */
#define MOVES 1
#endif

#ifndef NODES
#define NODES 2
#endif
#ifndef WRITES
#define WRITES(n) (n == 0 -> 3 : 1)
#define CLAIMS(n) (n != 0)
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef AHEAD
#define AHEAD 0
#endif

/* An object is a link, known by the segment that it opens, or the split, or one record. */
#define SEGMENTS 4
#define THE_SPLIT 4
#define RECORD(n, nth) (5 + 3 * (n) + (nth))
#define IS_LINK(o) (o < SEGMENTS)
#define IS_DATA(o) (o > THE_SPLIT)
#define NAMES_THE_PACK RECORD(0, 2)

#define POSITIONS 10
#define KEY(s, p) ((s) * POSITIONS + (p))
#define HAS(set, member) (((set) >> (member)) & 1)

short sent[SEGMENTS * POSITIONS];
byte first[SEGMENTS * POSITIONS];
byte owner[SEGMENTS], folder[SEGMENTS];
byte segments = 1;
byte served = 1;                      /* the segments that have been served under */

byte reach, reach_in;                 /* the furthest position that an owner has served at, and its segment */
byte marker[2];                       /* by folder */

short acknowledged;
bool pack_deleted;

#ifdef FLAW_DELETE_LINKS
#define KEPT(k) false
#else
#define KEPT(k) (first[k] != 0 && !IS_DATA(first[k]))
#endif
#define IS_TRIMMED(s, p) ((p) <= reach && !KEPT(KEY(s, p)))

#if defined(FLAW_TRIM_BEFORE_THE_MARKER)
#define IS_MARKED false
#elif defined(FLAW_MARK_ONLY_THE_SNAPSHOTS_FOLDER)
#define IS_MARKED (folder[reach_in] == folder[segment])
#else
#define IS_MARKED true
#endif

/* Sets `found` to what a read, or a put-if-absent, may meet at a key to which something was sent. */
inline meet(p) {
    if
    :: first[KEY(segment, p)] != 0 && !IS_TRIMMED(segment, p) -> found = first[KEY(segment, p)]
    :: else ->
        found = 1;
        do
        :: HAS(sent[KEY(segment, p)], found) -> break
        :: (sent[KEY(segment, p)] >> (found + 1)) != 0 -> found++
        od;
        first[KEY(segment, p)] = (first[KEY(segment, p)] == 0 -> found : first[KEY(segment, p)]);
        if
        :: found != first[KEY(segment, p)] && p > marker[folder[segment]] && IS_MARKED -> marker[folder[segment]] = p
        :: else
        fi
    fi
}

inline send(p, object) {
    sent[KEY(segment, p)] = sent[KEY(segment, p)] | (1 << (object))
}

inline send_link(p, to, bucket) {
    owner[segments] = to;
    folder[segments] = bucket;
    send(p, segments);
    segments++
}

/* Data is true wherever it is found, so only the links since the last data need a look. */
inline apply() {
    at++;
    astray = astray || found != first[KEY(segment, at)];
    if
    :: IS_LINK(found) ->
#ifdef FLAW_LOOK_IN_THE_LAST_FOLDER_ONLY
        unchecked = 0;
#endif
        unchecked = unchecked | (1 << folder[segment]);
        segment = found
    :: else ->
        assert(!astray && !HAS(records, found));
        assert(found != NAMES_THE_PACK || !pack_deleted);
        records = records | (1 << found);
        unchecked = 0;
        base = at
    fi
}

inline serve() {
    assert(!astray);
    if
    :: at > reach -> reach = at; reach_in = segment
    :: else
    fi
}

inline forget() {
#ifndef FLAW_RESEND_AFTER_STARTING_OVER
    counted = taken;
#endif
    role = IDLE; segment = 0; at = 0; base = 0; unchecked = 0; records = 0; astray = false;
    flying = 0; ending = false; asked = false; barrier = 0; owed = 0; reading = 0; found_free = false; shares = false
}

inline answer() {
    assert((owed & ~records) == 0);
    asked = false; barrier = 0; owed = 0; shares = false
}

/* Whether a key of the present segment is in the true history. */
inline require_true(p) {
    for (i : at + 1 .. p - 1) { assert(IS_DATA(first[KEY(segment, i)])) }
    assert(!astray && found == first[KEY(segment, p)])
}

mtype = { IDLE, FOLLOWING, SERVING }

#define NEXT_WAS_SENT (sent[KEY(segment, at + 1)] != 0)
#define NAMED (owner[segment] == _pid && !HAS(served, segment))
#define STEP(guard) :: atomic { (guard) ->
#define END ; found = 0; i = 0; j = 0 }

active [NODES] proctype node() {
    mtype role = (_pid == 0 -> SERVING : IDLE);
    byte segment, at, base, unchecked;
    short records, owed;
    bool astray, ending, asked;
    byte taken, counted, flying;      /* of its own records: accepted, settled, and sent to this segment but unsettled */
    byte claims = CLAIMS(_pid), moves = (_pid == 0 -> MOVES : 0);
    bool once = (_pid == 0);          /* its one split, hand-over or request */
    byte reading;                     /* the key of a read that is to prove ownership, until the owner hears its answer */
    bool found_free, shares;          /* what that read has met; whether it stands for the request */
    byte barrier, found, i, j;

    do
    STEP(role == IDLE)
        role = FOLLOWING;
        do
        :: at < reach -> found = first[KEY(segment, at + 1)]; apply()
        :: break
        od;
        base = at; unchecked = 0
    END
    STEP(role != IDLE) forget() END

    /* A standby, a claimant, a successor, or an owner between two segments. */
    STEP(role == FOLLOWING && NEXT_WAS_SENT && (counted == taken || !NAMED))
        meet(at + 1);
        if
        :: found == THE_SPLIT -> forget()
        :: else -> apply()
        fi
    END
    STEP(role == FOLLOWING && claims > 0 && !NAMED)
        claims--;
        select(i : 0 .. AHEAD);
        select(j : 0 .. 1);
        send_link(at + 1 + i, _pid, j)
    END
    STEP(role == FOLLOWING && NAMED && unchecked != 0)
        if
        :: HAS(unchecked, 0) -> i = 0
        :: HAS(unchecked, 1) -> i = 1
        fi;
        if
#ifndef FLAW_NO_LOOK
        :: marker[i] > base -> forget()
#endif
        :: else -> unchecked = unchecked & ~(1 << i)
        fi
    END
#ifdef FLAW_SERVE_TWICE_UNDER_A_LINK
    STEP(role == FOLLOWING && owner[segment] == _pid && unchecked == 0 && first[KEY(segment, at + 1)] == 0)
        role = SERVING
    END
#endif
    STEP(role == FOLLOWING && NAMED && unchecked == 0)
        serve();
        served = served | (1 << segment);
        role = SERVING
    END

    /* An owner. What a move left uncounted is sent before anything new. */
    STEP(role == SERVING && !ending && counted + flying < WRITES(_pid))
        send(at + 1 + flying, RECORD(_pid, counted + flying));
        flying++;
        taken = (counted + flying > taken -> counted + flying : taken);
        barrier = (asked && barrier == 0 -> at + flying : barrier)
    END
#ifdef FLAW_OTHER_BYTES_AFTER_A_DOUBT
    STEP(role == SERVING && flying == 1) flying = 0; counted++ END
#endif
    STEP(role == SERVING && NEXT_WAS_SENT)
        meet(at + 1);
        if
        :: flying > 0 && found == RECORD(_pid, counted) ->
            apply();
            serve();
            counted++; flying--;
            acknowledged = acknowledged | records;
            if
            :: barrier == at -> answer()
            :: else
            fi
        :: IS_LINK(found) && owner[found % SEGMENTS] == _pid ->
            base = at;
            apply();
#ifdef FLAW_MOVE_WITHOUT_A_LOOK
            unchecked = 0;
#endif
            role = FOLLOWING; flying = 0; barrier = 0
        :: else -> forget()
        fi
    END
    STEP(role == SERVING && moves > 0 && !ending)
        moves--;
        select(i : 0 .. flying);
        send_link(at + 1 + i, _pid, 1 - folder[segment])
    END

    /* A write that is seen stored before its turn has not counted. Each of these flaws acts on one. */
#if defined(FLAW_ACKNOWLEDGE_WHEN_STORED) || defined(FLAW_DROP_ROWS_WHEN_STORED) || defined(FLAW_ANSWER_WHEN_STORED)
    STEP(role == SERVING && flying > 1)
        j = at + flying;
        meet(j);
        if
#if defined(FLAW_ACKNOWLEDGE_WHEN_STORED)
        :: IS_DATA(found) && IS_LINK(first[KEY(segment, at + 1)]) && first[KEY(segment, at + 1)] -> require_true(j)
#elif defined(FLAW_DROP_ROWS_WHEN_STORED)
        :: found == NAMES_THE_PACK && IS_LINK(first[KEY(segment, at + 1)]) && first[KEY(segment, at + 1)] -> require_true(j)
#else
        :: IS_DATA(found) && barrier == j -> answer()
#endif
        :: else
        fi
    END
#endif

#if defined(FLAW_SNAPSHOT_BEFORE_THE_LOOK)
    STEP(role == FOLLOWING) assert(!astray) END
#elif defined(FLAW_OVERWRITE_THE_MARKER)
    STEP(marker[0] > 1) marker[0]-- END
#elif defined(FLAW_SEGMENTS_END_WHERE_A_LISTING_SAYS)
    /* A link that shows in a trimmed place would have the live log beyond it swept as strays. */
    STEP(IS_TRIMMED(0, 1) && sent[KEY(0, 1)] % (1 << SEGMENTS) != 0) assert(!HAS(acknowledged, first[KEY(0, 2)])) END
#endif

#if defined(HAND_OVER)
    STEP(role == SERVING && once && flying == 0)
        once = false; ending = true;
        send_link(at + 1, 1, folder[segment])
    END
#elif defined(SPLIT)
#ifdef FLAW_SPLIT_BESIDE_WRITES
    STEP(role == SERVING && once)
#else
    STEP(role == SERVING && once && flying == 0)
#endif
        once = false; ending = true;
        send(at + 1 + flying, THE_SPLIT);
        run child(segment, at, at + 1 + flying)
    END
#elif defined(ANSWERS)
    STEP(role == SERVING && once)
        once = false; asked = true; owed = acknowledged;
#ifdef FLAW_JOIN_A_READ_UNDER_WAY
        shares = (reading != 0);
#endif
#ifdef FLAW_AN_EARLIER_WRITE_PROVES_OWNERSHIP
        barrier = (flying > 0 -> at + 1 : 0)
#endif
    END
    /*
     * An owner with no write in flight may instead find its next position free, since a claimant's link would stay there for ever. One
     * read stands for all the requests that came before it was sent, and may have been sent for others. Writes and moves go on meanwhile.
     */
#ifdef FLAW_ANSWER_BY_READING_BESIDE_WRITES
    STEP(role == SERVING && _pid == 0 && reading == 0)
#else
    STEP(role == SERVING && _pid == 0 && reading == 0 && flying == 0)
#endif
        reading = KEY(segment, at + 1); shares = asked
    END
    STEP(reading != 0 && !found_free && (first[reading] == 0 || (reading % POSITIONS <= reach && !KEPT(reading))))
        found_free = true
    END
    STEP(reading != 0)
        if
        :: found_free && shares -> answer()
        :: else
        fi;
        reading = 0; found_free = false; shares = false
    END
#elif defined(PACKS)
    /* Node 0 has stored a pack. Another owner sweeps it if the log does not name it, and a move gives it up if no record is about to. */
    STEP(role == SERVING && _pid != 0 && !HAS(records, NAMES_THE_PACK)) pack_deleted = true END
#ifdef FLAW_A_MOVE_ENDS_THE_EPOCH
    STEP(role == SERVING && _pid == 0 && segment != 0 && !HAS(records, NAMES_THE_PACK)) pack_deleted = true END
#else
    STEP(role == SERVING && _pid == 0 && segment != 0 && taken < 3) pack_deleted = true; ending = true END
#endif
    STEP(pack_deleted) assert(!HAS(acknowledged, NAMES_THE_PACK)) END
#endif
    od
}

/* A child finds its parent's split by listing, and does not walk the chain. So no split may be a stray. */
proctype child(byte segment, at, position) {
    byte found, i;
    bool astray;
    atomic {
        meet(position);
        if
        :: found == THE_SPLIT -> require_true(position)
        :: else
        fi
    }
}
