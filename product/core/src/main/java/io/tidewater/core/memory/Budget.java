package io.tidewater.core.memory;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a node's unanswered calls hold. Bytes are held on behalf of an owner, which is the table where that is
 * known. An owner may hold no more than is left free, so however many are stuck there is room for another.
 * One token can speak for any number of owners, so a sender who holds little may overdraw a little. Thread-safe.
 */
public final class Budget {
    /** Owners that wait are looked at again once this much has come free, and not for every small append. */
    private static final long WORTH_A_LOOK = 64 << 10;

    /** A sender may always have this fraction of the limits, until all together have overdrawn by half. */
    private static final int SURE_FRACTION = 16;

    /** An ask for which so many times the budget has come free, and never enough at once, is let in beside it. */
    private static final int MOST_TURNOVERS = 2;

    private static final int MOST_REFUSALS_KEPT = 1024;
    private static final int MOST_PASSED_OVER = 64;

    private final long maxBytes;
    private final int maxCalls;
    private final Map<Object, Account> accounts = new HashMap<>();
    private final SequencedSet<Account> waiting = new LinkedHashSet<>();
    private final Map<Object, Spender> senders = new HashMap<>();

    /** How much had ever come free when each was first refused. */
    private final SequencedMap<Retry, Long> refused = new LinkedHashMap<>();

    private MemoryPool pool;
    private long bytes;

    /** What single calls hold beyond half of the budget, or beside it. It takes no room from owners that hold little. */
    private long excess;

    private long calls;
    private long refusals;
    private long freed;
    private long everFreed;
    private long freedAtFullLook;

    private static final class Account {
        final Object owner;
        final Deque<Share> asks = new ArrayDeque<>(0);
        long bytes;
        long freedWhenLastServed;

        Account(Object owner, long everFreed) {
            this.owner = owner;
            this.freedWhenLastServed = everFreed;
        }

        boolean isUnused() {
            return bytes == 0 && asks.isEmpty();
        }
    }

    /** What a request that is sent again is known by. Its size tells it from the small ones that pass it. */
    private record Retry(String name, long roughBytes) {}

    private record Writers(Object table, @Nullable Spender token) {}

    /** There is one for each token. */
    private static final class Spender {
        long bytes;
        long calls;
    }

    public Budget(long maxBytes, int maxCalls) {
        this.maxBytes = maxBytes;
        this.maxCalls = maxCalls;
        this.pool = MemoryPool.of(maxBytes);
    }

    /** For a use whose limit follows from the heap. */
    public static Budget of(MemoryUse use, int maxCalls) {
        return new Budget(use.mostBytes(MemoryUse.Sizes.ofTheHeap()), maxCalls);
    }

    /** From now on its bytes count in that pool, and it has less room while the pool has. */
    public synchronized void drawFrom(MemoryPool next) {
        pool.add(-bytes);
        next.add(bytes);
        pool = next;
    }

    /** For the calls that only nodes make, of which each tablet has about one under way. */
    public static Budget forPeers() {
        return of(MemoryUse.PEER_CALLS, 1_000_000);
    }

    public long maxBytes() {
        return maxBytes;
    }

    public synchronized long bytes() {
        return bytes;
    }

    public synchronized long bytesOf(Object owner) {
        Account account = accounts.get(owner);
        return account == null ? 0 : account.bytes;
    }

    public synchronized long calls() {
        return calls;
    }

    public synchronized long refusals() {
        return refusals;
    }

    /** A share that holds nothing yet. Owners are told apart by {@code equals}. */
    public Share shareOf(Object owner) {
        return new Share(owner);
    }

    private void forgetIfUnused(Account account) {
        if (account.isUnused()) {
            accounts.remove(account.owner, account);
        }
    }

    /** A node with little in flight takes any one call, or one larger than the budget could retry for ever. */
    private boolean hasRoom(long heldByOwner, Share share, long more) {
        boolean alone = heldByOwner == share.heldBytes && bytes - share.heldBytes <= maxBytes / 4;
        long limit = pool.limitBytes();
        return more == 0
                || alone
                // Others have been let in beside it, and must not cut it short.
                || share.excessOf(share.heldBytes) > 0
                || heldByOwner + more <= limit - bytes - more
                || (heldByOwner + more <= maxBytes / SURE_FRACTION
                        && heldByOwner + more <= limit - (bytes - excess) - more)
                || (share.sender != null && isSure(share.sender.bytes + more, bytes - excess + more, maxBytes));
    }

    private static boolean isSure(long ofSender, long ofAll, long limit) {
        return ofSender <= limit / SURE_FRACTION && ofAll - limit <= limit / 2;
    }

    private boolean mayGrant(Account account, Share share) {
        return hasRoom(account.bytes, share, share.asked);
    }

    /** Small asks fit into each gap as it opens, and would starve a large one. To keep the gaps for it could block them behind stuck owners. */
    private boolean letBeside(Account account, Share share) {
        if (account.bytes > 0 || !isOverdue(share.freedWhenAsked)) {
            return false;
        }
        share.isBeside = true;
        return true;
    }

    private boolean isOverdue(long freedWhenAsked) {
        return excess == 0 && everFreed - freedWhenAsked >= MOST_TURNOVERS * maxBytes;
    }

    /**
     * Owners take turns, and each one's asks keep their order. After an outage every table waits, so most looks end after the
     * first few that do not fit.
     *
     * @param first an owner that has just given something back, if any
     */
    private List<Runnable> grantWhatFits(@Nullable Account first) {
        var granted = new ArrayList<Runnable>();
        var served = new ArrayList<Account>();
        boolean looksAtAll = everFreed - freedAtFullLook >= maxBytes / SURE_FRACTION;
        freedAtFullLook = looksAtAll ? everFreed : freedAtFullLook;
        freed = 0;
        int passedOver = 0;
        for (Account account : waiting) {
            if (serve(account, granted)) {
                served.add(account);
            } else if (++passedOver == MOST_PASSED_OVER && !looksAtAll) {
                break;
            }
        }
        if (first != null && serve(first, granted)) {
            served.add(first);
        }
        for (Account account : served) {
            waiting.remove(account);
            if (!account.asks.isEmpty()) {
                waiting.add(account);
            }
        }
        return granted;
    }

    /** Gives whether the owner has had its turn, or needs none. */
    private boolean serve(Account account, List<Runnable> granted) {
        int before = granted.size();
        while (!account.asks.isEmpty()
                && (mayGrant(account, account.asks.element()) || letBeside(account, account.asks.element()))) {
            granted.add(account.asks.remove().grant(account));
        }
        return granted.size() > before || account.asks.isEmpty();
    }

    private TidewaterException busy(String why) {
        refusals++;
        return new TidewaterException(ErrorCode.BUSY, "the node " + why + "; send this request again shortly");
    }

    /** What one call or request holds. A method that finds no room fails as {@link ErrorCode#BUSY}. */
    public final class Share {
        private Object owner;
        private @Nullable Spender sender;
        private @Nullable Account account;
        private @Nullable Runnable onGrant;
        private @Nullable String retryName;
        private long expectedBytes;
        private boolean wasRefused;
        private long asked;
        private long freedWhenAsked;
        private boolean isBeside;
        private long heldBytes;
        private int heldCalls;
        private boolean released;

        private Share(Object owner) {
            this.owner = owner;
        }

        /** Says whose token this is. Call it first. Senders are told apart by {@code equals}, and never forgotten. */
        public Share from(@Nullable Object token) {
            synchronized (Budget.this) {
                sender = token == null ? null : senders.computeIfAbsent(token, _ -> new Spender());
                return this;
            }
        }

        /** For a request that cannot wait for room. If it is refused, its wait goes on when it comes again under this name. */
        public Share retriedAs(String name) {
            synchronized (Budget.this) {
                retryName = name;
                return this;
            }
        }

        public boolean isOf(Object candidate) {
            synchronized (Budget.this) {
                return owner.equals(candidate);
            }
        }

        /** Only looks, because a sender who announces a body and then stalls must not hold memory for it. */
        public void expect(long more) {
            synchronized (Budget.this) {
                if (!fits(more)) {
                    refuseUnlessOverdue(more);
                }
                expectedBytes = heldBytes + more;
            }
        }

        public void addBytes(long more) {
            synchronized (Budget.this) {
                if (!released && more > 0) {
                    if (!fits(more)) {
                        refuseUnlessOverdue(more);
                        refused.remove(retryWith(more));
                        isBeside = true;
                        excess += heldBytes;
                    }
                    hold(open(), more);
                }
            }
        }

        /** For what can be done without, so finding no room is no refusal. */
        public boolean tryAddBytes(long more) {
            synchronized (Budget.this) {
                boolean fits = !released && hasRoom(bytesOf(owner), this, more);
                if (fits) {
                    hold(open(), more);
                }
                return fits;
            }
        }

        /** Takes any amount, if the budget would be nearly empty but for its largest holder, who may be stuck. */
        public boolean addBesideLargest(long more) {
            synchronized (Budget.this) {
                long largest = accounts.values().stream()
                        .mapToLong(other -> other.bytes)
                        .max()
                        .orElse(0);
                boolean fits = !released && bytes - largest <= maxBytes / 4;
                if (fits) {
                    hold(open(), more);
                }
                return fits;
            }
        }

        public void addCalls(int more) {
            synchronized (Budget.this) {
                if (!released) {
                    holdCalls(more);
                    if (calls > maxCalls
                            && calls > heldCalls
                            && !(sender != null && isSure(sender.calls, calls, maxCalls))) {
                        throw busy("has " + maxCalls + " calls waiting (waiting-requests)");
                    }
                }
            }
        }

        /**
         * For a stream's first batch, which must not wait behind other streams' backlogs. If its owner holds and awaits nothing, it
         * may overdraw the budget by a quarter. Gives whether the bytes are now held.
         */
        public boolean tryAhead(long more) {
            synchronized (Budget.this) {
                boolean fits = !released
                        && !accounts.containsKey(owner)
                        && more <= maxBytes / SURE_FRACTION
                        && bytes + more <= pool.limitBytes() + maxBytes / 4;
                if (fits) {
                    hold(open(), more);
                }
                return fits;
            }
        }

        /** Waits for room. {@code granted} runs once the bytes are held, on any thread. Gives true if it has run. */
        public boolean ask(long more, Runnable granted) {
            Runnable now = null;
            synchronized (Budget.this) {
                if (released) {
                    return false;
                }
                Account own = open();
                asked = more;
                freedWhenAsked = everFreed;
                onGrant = granted;
                if (own.asks.isEmpty() && mayGrant(own, this)) {
                    now = grant(own);
                } else {
                    own.asks.add(this);
                    waiting.add(own);
                }
            }
            if (now != null) {
                now.run();
            }
            return now != null;
        }

        /**
         * Holds the same bytes for a table, now that it is known whose they are. Each token has its own account with the
         * table, so that it cannot keep the table's other writers waiting.
         */
        public Share passTo(Object table) {
            synchronized (Budget.this) {
                var next = new Writers(table, sender);
                if (!next.equals(owner)) {
                    long held = heldBytes;
                    giveBack();
                    owner = next;
                    if (excessOf(held) > 0) {
                        hold(open(), held);
                    } else {
                        addBytes(held);
                    }
                }
                return this;
            }
        }

        public void release() {
            List<Runnable> granted = List.of();
            synchronized (Budget.this) {
                if (released) {
                    return;
                }
                released = true;
                holdCalls(-heldCalls);
                noteIfServed();
                Account ownerWaits = account != null && !account.asks.isEmpty() ? account : null;
                giveBack();
                if (!waiting.isEmpty() && (ownerWaits != null || freed >= WORTH_A_LOOK || bytes <= maxBytes / 4)) {
                    granted = grantWhatFits(ownerWaits);
                }
            }
            granted.forEach(Runnable::run);
        }

        private boolean fits(long more) {
            return hasRoom(account != null ? account.bytes : bytesOf(owner), this, more);
        }

        private @Nullable Retry retryWith(long more) {
            long size = Math.max(expectedBytes, heldBytes + more);
            return retryName == null || size < WORTH_A_LOOK ? null : new Retry(retryName, Long.highestOneBit(size));
        }

        private void refuseUnlessOverdue(long more) {
            Retry retry = retryWith(more);
            if (retry != null) {
                long since = refused.computeIfAbsent(retry, _ -> everFreed);
                if (refused.size() > MOST_REFUSALS_KEPT) {
                    refused.pollFirstEntry();
                }
                Account own = accounts.get(owner);
                boolean ownerIsStuck = own != null && own.bytes > heldBytes && own.freedWhenLastServed <= since;
                if (isOverdue(since) && !ownerIsStuck) {
                    return;
                }
            }
            wasRefused = true;
            throw busy("holds " + (bytes - heldBytes) + " bytes of other requests (request-memory)");
        }

        private void noteIfServed() {
            if (account != null && !wasRefused) {
                account.freedWhenLastServed = everFreed;
                Retry retry = retryWith(0);
                if (retry != null) {
                    refused.remove(retry);
                }
            }
        }

        private long excessOf(long held) {
            return isBeside ? held : Math.max(0, held - maxBytes / 2);
        }

        private Account open() {
            if (account == null || account.isUnused()) {
                account = accounts.computeIfAbsent(owner, key -> new Account(key, everFreed));
            }
            return account;
        }

        private Runnable grant(Account own) {
            Runnable granted = Objects.requireNonNull(onGrant);
            onGrant = null;
            hold(own, asked);
            return granted;
        }

        private void hold(Account own, long more) {
            own.bytes += more;
            excess += excessOf(heldBytes + more) - excessOf(heldBytes);
            heldBytes += more;
            bytes += more;
            pool.add(more);
            if (sender != null) {
                sender.bytes += more;
            }
        }

        private void holdCalls(int more) {
            heldCalls += more;
            calls += more;
            if (sender != null) {
                sender.calls += more;
            }
        }

        private void giveBack() {
            Account own = account;
            if (own != null) {
                freed += heldBytes;
                everFreed += heldBytes;
                hold(own, -heldBytes);
                if (onGrant != null) {
                    own.asks.remove(this);
                }
                if (!waiting.isEmpty() && own.bytes == 0 && own.asks.isEmpty()) {
                    waiting.remove(own);
                }
                forgetIfUnused(own);
                account = null;
            }
        }
    }
}
