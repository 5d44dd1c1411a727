/*
 * One owner with three writes in flight, on a store that breaks its word once.
 *
 * WOUND_BACK: the bucket returns to an earlier instant. No write that is first sent afterwards may be acknowledged above
 * a hole, where no replay would reach it.
 * LOST: one object vanishes. A replay must refuse a hole that a later object vouches for, and no hole that is only a
 * write in flight.
 */

#define WRITES 5
#define IN_FLIGHT 3

byte landed[WRITES + 1];              /* the order of landing, or 0 for an object that is absent */
byte landings;
byte vouches[WRITES + 1];             /* how many had counted when each was sent */
byte sent, known, covered, counted;   /* prefixes: sent; known to be stored; cleared by a read-back; acknowledged */
byte confirmed;                       /* as a set: these PUTs were answered, and land no more */
byte sent_before;                     /* when the store broke its word */
byte lost;

active proctype owner() {
    byte i;
    do
    :: atomic { sent < WRITES && sent - counted < IN_FLIGHT -> sent++; vouches[sent] = counted }
    :: atomic { known < sent ->
            select(i : known + 1 .. sent);
            if
            :: !((confirmed >> i) & 1) && landed[i] == 0 -> landings++; landed[i] = landings
            :: else -> confirmed = confirmed | (1 << i)
            fi;
            i = 0
        }
    :: atomic { known < sent && ((confirmed >> (known + 1)) & 1) -> known++ }
#ifdef WOUND_BACK
    :: atomic { counted < known && counted < covered ->
            counted++;
            for (i : 1 .. counted) { assert(landed[i] != 0 || counted <= sent_before) }
            i = 0
        }
#else
    :: atomic { counted < known -> counted++ }
#endif
    od
}

#ifdef WOUND_BACK

/*
 * Among the objects that had counted when the last read-back's newest write was sent, the last to land is lost if any is.
 * Writes land in any order, so that may be any which was in flight beside the highest of them.
 */
#if defined(FLAW_READ_BACK_TWO)
#define OLDEST_READ (known > 1 -> known - 1 : 1)
#elif defined(FLAW_THE_HIGHEST_LANDED_LAST)
#define OLDEST_READ (vouches[covered] > 1 -> vouches[covered] : 1)
#else
#define OLDEST_READ (vouches[vouches[covered]] + 1)
#endif

#ifdef FLAW_READ_BACK_BESIDE_EARLIER_WRITES
#define CLEARS sent
#else
#define CLEARS (known < sent -> known + 1 : sent)
#endif

active proctype read_back() {
    byte unread, clears, i;
    do
    :: atomic { clears == 0 && covered < CLEARS ->
            clears = CLEARS;
            for (i : OLDEST_READ .. known) { unread = unread | (i < clears -> 1 << i : 0) }
            i = 0
        }
    :: atomic { unread != 0 ->
            do
            :: (unread >> i) & 1 -> break
            :: (unread >> (i + 1)) != 0 -> i++
            od;
            if
            :: landed[i] != 0 -> unread = unread & ~(1 << i); i = 0
            :: else -> break
            fi
        }
    :: atomic { clears != 0 && unread == 0 -> covered = clears; clears = 0 }
    od
}

active proctype wind_back() {
    byte i;
    atomic {
        select(i : 0 .. landings);
        landings = i;
        for (i : 1 .. WRITES) { landed[i] = (landed[i] > landings -> 0 : landed[i]) }
        sent_before = sent
    }
}

#else

active proctype lose() {
    atomic { counted > 0 -> select(lost : 1 .. counted); landed[lost] = 0 }
}

active proctype replay() {
    byte hole = 1, i;
    bool refuses, must_refuse;
    do
    :: atomic { hole <= WRITES && landed[hole] != 0 -> hole++ }
    :: atomic { hole <= WRITES && landed[hole] == 0 ->
            for (i : hole + IN_FLIGHT .. WRITES) { must_refuse = must_refuse || landed[i] != 0 }
            break
        }
    od;
    for (i : hole + 1 .. WRITES) {
#if defined(FLAW_REFUSE_EVERY_HOLE)
        refuses = refuses || landed[i] != 0
#elif defined(FLAW_ASK_ONLY_THE_NEXT_OBJECT)
        refuses = refuses || (i == hole + 1 && landed[i] != 0 && vouches[i] >= hole)
#else
        refuses = refuses || (landed[i] != 0 && vouches[i] >= hole)
#endif
    }
#ifndef FLAW_REFUSE_WITHOUT_READING_AGAIN
    refuses = refuses && landed[hole] == 0;
#endif
    assert(!refuses || lost == hole);
    assert(refuses || !must_refuse)
}

#endif
