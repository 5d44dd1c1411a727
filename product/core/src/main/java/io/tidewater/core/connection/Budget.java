package io.tidewater.core.connection;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.frame.FrameReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a node's unanswered calls hold. Bytes are held on behalf of an owner, which is the table where that is
 * known. An owner may hold no more than is left free, so however many are stuck there is room for another. Thread-safe.
 */
public final class Budget {
    /** A table that was told to wait would otherwise have all that it may hold read again, only to be refused. */
    private static final long FIRST_AFTER_REFUSAL = 1 << 20;

    private static final int MOST_REFUSED_REMEMBERED = 4096;

    /** Owners that wait are looked at again once this much has come free, and not for every small append. */
    private static final long WORTH_A_LOOK = 64 << 10;

    /** With more writers waiting than this, it is the node that is full, and not a table or two that are stuck. */
    private static final int CROWD = 8;

    /** A crowd is not granted this fraction. Calls that come unasked cannot wait, and would all be refused. */
    private static final int RESERVE_DIVISOR = 8;

    private final long maxBytes;
    private final int maxCalls;
    private final @Nullable Budget passedOn;
    private final Map<Object, Account> accounts = new HashMap<>();
    private final SequencedMap<Object, Deque<Share>> waiting = new LinkedHashMap<>();
    private final SequencedMap<Object, Long> earnedSinceRefusal = new LinkedHashMap<>();
    private long bytes;
    private long calls;
    private long refusals;
    private long freed;

    /** The first in line waits for the node to have room, so new asks go behind it. */
    private boolean exhausted;

    /** What one owner holds. */
    final class Account {
        private final Object owner;
        private int asks;
        private long held;
        private int opened;

        private Account(Object owner) {
            this.owner = owner;
        }

        Object owner() {
            return owner;
        }

        /** A share that holds one call of this many bytes. */
        Share admit(int callBytes) {
            var share = new Share(owner);
            synchronized (Budget.this) {
                share.account = this;
                try {
                    share.addCalls(1);
                    share.addBytes(callBytes);
                } catch (TidewaterException noRoom) {
                    calls -= share.heldCalls;
                    throw noRoom;
                }
            }
            return share;
        }

        void close() {
            synchronized (Budget.this) {
                opened--;
                forgetIfUnused();
            }
        }

        private boolean isUnused() {
            return opened == 0 && held == 0 && asks == 0;
        }

        private void forgetIfUnused() {
            if (isUnused()) {
                accounts.remove(owner, this);
            }
        }
    }

    public Budget(long maxBytes, int maxCalls) {
        this(maxBytes, maxCalls, new Budget(maxBytes, maxCalls, null));
    }

    private Budget(long maxBytes, int maxCalls, @Nullable Budget passedOn) {
        this.passedOn = passedOn;
        this.maxBytes = maxBytes;
        this.maxCalls = maxCalls;
    }

    /** For the calls that only nodes make, of which each tablet has about one under way. */
    public static Budget forPeers() {
        return new Budget(256 << 20, 1_000_000);
    }

    /**
     * As much again, for the appends that other nodes pass on. Each holds room at its first node while it waits for room
     * here, so with one budget two nodes that were full of appends for each other would wait for ever. Nothing in this
     * one waits for another node's room. The counts below include it.
     */
    Budget passedOn() {
        return Objects.requireNonNull(passedOn);
    }

    public synchronized long bytes() {
        return bytes + (passedOn == null ? 0 : passedOn.bytes());
    }

    public synchronized long calls() {
        return calls + (passedOn == null ? 0 : passedOn.calls());
    }

    public synchronized long refusals() {
        return refusals + (passedOn == null ? 0 : passedOn.refusals());
    }

    /** A share that holds nothing yet. Owners are told apart by {@code equals}. */
    public Share shareOf(Object owner) {
        return new Share(owner);
    }

    /** Keeps the owner's account until it is closed, so that its calls need not look it up. */
    synchronized Account open(Object owner) {
        Account account = accounts.computeIfAbsent(owner, Account::new);
        account.opened++;
        return account;
    }

    /** Notes how an owner's append ended: stored, or refused for now. */
    public synchronized void note(Object owner, long appendBytes, boolean refused) {
        if (refused) {
            earnedSinceRefusal.putLast(owner, FIRST_AFTER_REFUSAL);
            if (earnedSinceRefusal.size() > MOST_REFUSED_REMEMBERED) {
                earnedSinceRefusal.pollFirstEntry();
            }
        } else if (!earnedSinceRefusal.isEmpty()) {
            earnedSinceRefusal.computeIfPresent(owner, (_, earned) -> earned > maxBytes ? null : earned + appendBytes);
        }
    }

    /** A node with little in flight takes any one call, or one larger than the budget could retry for ever. */
    private boolean hasRoom(long heldByOwner, long heldByShare, long more) {
        boolean alone = heldByOwner == heldByShare && bytes - heldByShare <= maxBytes / 4;
        return more == 0 || alone || heldByOwner + more <= maxBytes - bytes - more;
    }

    private boolean mayGrant(Account account, long more) {
        return hasRoom(account.held, 0, more)
                && (account.held == 0
                        || account.held + more <= earnedSinceRefusal.getOrDefault(account.owner, Long.MAX_VALUE));
    }

    /**
     * Writers take turns, and each one's asks keep their order. In a crowd, one that waits only for the node to have room
     * is not passed over, or under a lasting overload nothing but the smallest asks would ever fit.
     */
    private List<Runnable> grantWhatFits() {
        var granted = new ArrayList<Runnable>();
        freed = 0;
        exhausted = false;
        for (int passedOver = 0; !exhausted && passedOver < waiting.size(); ) {
            Map.Entry<Object, Deque<Share>> writer = waiting.firstEntry();
            Share first = writer.getValue().element();
            Account account = first.open();
            boolean fits = mayGrant(account, first.asked);
            if (fits && sparesTheReserve(first.asked)) {
                waiting.putLast(writer.getKey(), writer.getValue());
                first.leaveLine();
                granted.add(first.grant(account));
                passedOver = 0;
            } else if (waiting.size() > CROWD && (fits || account.held == 0)) {
                exhausted = true;
            } else {
                waiting.putLast(writer.getKey(), writer.getValue());
                passedOver++;
            }
        }
        return granted;
    }

    private boolean sparesTheReserve(long more) {
        return waiting.size() <= CROWD
                || bytes <= maxBytes / 4
                || bytes + more <= maxBytes - maxBytes / RESERVE_DIVISOR;
    }

    private TidewaterException busy(String why) {
        refusals++;
        return new TidewaterException(ErrorCode.BUSY, "the node " + why + "; send this request again shortly");
    }

    /** What one call or request holds. A method that finds no room fails as {@link ErrorCode#BUSY}. */
    public final class Share {
        private Object owner;
        private @Nullable Account account;
        private @Nullable Runnable onGrant;
        private @Nullable Object writer;
        private long asked;
        private long heldBytes;
        private int heldCalls;
        private boolean released;

        private Share(Object owner) {
            this.owner = owner;
        }

        /** Only looks, because a sender who announces a body and then stalls must not hold memory for it. */
        public void expect(long more) {
            synchronized (Budget.this) {
                Account known = account != null ? account : accounts.get(owner);
                if (!hasRoom(known == null ? 0 : known.held, heldBytes, more)) {
                    throw busy("holds " + (bytes - heldBytes) + " bytes of other requests (request-memory)");
                }
            }
        }

        public void addBytes(long more) {
            synchronized (Budget.this) {
                if (!released && more > 0) {
                    expect(more);
                    hold(open(), more);
                }
            }
        }

        public void addCalls(int more) {
            synchronized (Budget.this) {
                if (!released) {
                    heldCalls += more;
                    calls += more;
                    if (calls > maxCalls && calls > heldCalls) {
                        throw busy("has " + maxCalls + " calls waiting (waiting-requests)");
                    }
                }
            }
        }

        /** Waits for room. {@code granted} runs once the bytes are held, on any thread. Gives true if it has run. */
        public boolean ask(long more, Runnable granted) {
            return ask(owner, more, granted);
        }

        /** The same, but a few bytes are not counted, so that they wait for nothing. */
        public void askUnlessSmall(long more, Runnable granted) {
            if (more <= FrameReader.SMALL_BYTES) {
                granted.run();
            } else {
                ask(more, granted);
            }
        }

        /** The same for one of an owner's writers, each of which has its own place in the line. */
        boolean ask(Object asker, long more, Runnable granted) {
            Runnable now = null;
            synchronized (Budget.this) {
                Account own = open();
                asked = more;
                onGrant = granted;
                if (!exhausted && !waiting.containsKey(asker) && mayGrant(own, more) && sparesTheReserve(more)) {
                    now = grant(own);
                } else {
                    writer = asker;
                    own.asks++;
                    waiting.computeIfAbsent(asker, _ -> new ArrayDeque<>(1)).add(this);
                }
            }
            if (now != null) {
                now.run();
            }
            return now != null;
        }

        /** Holds the same bytes for another owner, now that it is known whose they are. */
        public void passTo(Object next) {
            synchronized (Budget.this) {
                if (!next.equals(owner)) {
                    long held = heldBytes;
                    giveBack();
                    owner = next;
                    addBytes(held);
                }
            }
        }

        public void release() {
            List<Runnable> granted = List.of();
            synchronized (Budget.this) {
                if (released) {
                    return;
                }
                released = true;
                calls -= heldCalls;
                boolean ownerWaits = account != null && account.asks > 0;
                giveBack();
                if (exhausted
                        || ownerWaits
                        || (!waiting.isEmpty() && (freed >= WORTH_A_LOOK || bytes <= maxBytes / 4))) {
                    granted = grantWhatFits();
                }
            }
            granted.forEach(Runnable::run);
        }

        private Account open() {
            if (account == null || account.isUnused()) {
                account = accounts.computeIfAbsent(owner, Account::new);
            }
            return account;
        }

        private void leaveLine() {
            if (writer != null) {
                waiting.computeIfPresent(writer, (_, asks) -> asks.remove(this) && asks.isEmpty() ? null : asks);
                open().asks--;
                writer = null;
            }
        }

        private Runnable grant(Account own) {
            Runnable granted = Objects.requireNonNull(onGrant);
            onGrant = null;
            hold(own, asked);
            return granted;
        }

        private void hold(Account own, long more) {
            own.held += more;
            heldBytes += more;
            bytes += more;
        }

        private void giveBack() {
            Account own = account;
            if (own != null) {
                freed += heldBytes;
                hold(own, -heldBytes);
                leaveLine();
                own.forgetIfUnused();
                account = null;
            }
        }
    }
}
