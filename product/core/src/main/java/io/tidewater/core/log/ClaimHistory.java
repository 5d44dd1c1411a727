package io.tidewater.core.log;

import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.snapshot.Snapshot.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The claims that led to a shard's state, its ancestors' included. A log that is wound back fills the same positions again, but
 * under other claims, so a position and the claim that it was written under name one state for ever. That pair is an
 * <i>origin</i>, which a ticket carries.
 */
public final class ClaimHistory {
    private final List<Link> links;

    public ClaimHistory(List<Link> links) {
        this.links = new ArrayList<>(links);
    }

    public List<Link> links() {
        return List.copyOf(links);
    }

    public void add(long position, LogRecord.Claim claim, long writtenAtMillis) {
        links.add(new Link(position, hashOf(claim, writtenAtMillis)));
    }

    public boolean hasAfter(long position, LogRecord.Claim claim, long writtenAtMillis) {
        int hash = hashOf(claim, writtenAtMillis);
        return links.stream().anyMatch(link -> link.position() > position && link.hash() == hash);
    }

    private static int hashOf(LogRecord.Claim claim, long writtenAtMillis) {
        return Objects.hash(claim.run(), writtenAtMillis);
    }

    /** Nothing before the first link: an earlier release leaves the links out of its snapshots. */
    public @Nullable String originAt(long position) {
        return links.reversed().stream()
                .filter(link -> link.position() <= position)
                .findFirst()
                .map(link -> position + "-" + Integer.toHexString(link.hash()))
                .orElse(null);
    }

    /** Whether a log that ends at {@code end} has passed through this origin, as far as the links can tell. */
    public boolean includes(String origin, long end) {
        long position;
        try {
            position = Long.parseLong(origin.substring(0, Math.max(0, origin.indexOf('-'))));
        } catch (NumberFormatException _) {
            return false;
        }
        return position <= end && origin.equals(Objects.requireNonNullElse(originAt(position), origin));
    }
}
