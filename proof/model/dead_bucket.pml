/*
 * Two ways in which a live owner could leave a bucket that does not answer it. Neither is built: each is safe only if every
 * takeover also waits for other buckets. See journal/decisions/log/leaving-a-dead-bucket.md.
 *
 * EXIT_KEY: owner and claimant race for one key in a second bucket.
 * MAJORITY: they race for a key in each of three buckets, and need two. The log's own bucket is the first.
 */

#define OWNER 1
#define CLAIMANT 2

byte next_position;                   /* of the present segment */
byte meeting[3];
bool owner_left, claimant_serves;

inline put_if_absent(key, who) {
    atomic { key = (key == 0 -> who : key); won = won + (key == who) }
}

#ifdef EXIT_KEY
#define ENOUGH 1
inline meet(who) {
    put_if_absent(meeting[1], who)
}
#else
#define ENOUGH 2
inline meet(who) {
    for (bucket : 0 .. 2) {
        if
        :: put_if_absent(meeting[bucket], who)
        :: skip                       /* it is down, or this node cannot reach it */
        fi
    }
}
#endif

active proctype owner() {
    byte won, bucket;
    meet(OWNER);
    won >= ENOUGH;
    owner_left = true;
    assert(!claimant_serves)
}

active proctype claimant() {
    byte won, bucket;
    put_if_absent(next_position, CLAIMANT);
    won = 0;
    if
    :: meet(CLAIMANT); won >= ENOUGH
#ifdef FLAW_TAKE_OVER_WITH_THE_LOGS_BUCKET_ALONE
    :: put_if_absent(meeting[0], CLAIMANT); won == 1
#endif
    fi;
    claimant_serves = true;
    assert(!owner_left)
}
