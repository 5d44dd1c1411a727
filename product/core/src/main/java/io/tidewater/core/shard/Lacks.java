package io.tidewater.core.shard;

import io.tidewater.core.log.Tenure;
import io.tidewater.core.manifest.Needs;
import io.tidewater.core.manifest.Tablet;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Looks once for each upload that a shard names when it is taken. A copy that was made while nodes ran replays like a
 * sound one, and would seem healthy until somebody read it. Runs on the loop.
 */
final class Lacks {
    /** On S3 that is about 200 reads a second, which nothing else notices. */
    private static final int AT_ONCE = 4;

    private record Need(Tablet tablet, String key) {
        boolean stands() {
            return Needs.of(tablet).anyMatch(key::equals);
        }
    }

    private final Tenure tenure;
    private final Queue<Need> unseen = new ArrayDeque<>();
    private final Map<Need, String> missing = new LinkedHashMap<>();
    private int looking;

    Lacks(Tenure tenure) {
        this.tenure = tenure;
    }

    /** The cache starts empty, so a pack in it has been seen in the store. */
    void start() {
        Set<String> keys = new HashSet<>();
        tenure.manifest()
                .tablets()
                .forEach(tablet -> Needs.of(tablet)
                        .filter(key -> keys.add(key) && !tenure.env().cache().holds(key))
                        .forEach(key -> unseen.add(new Need(tablet, key))));
        lookOn();
    }

    Optional<String> problem() {
        return problemAmong(_ -> true);
    }

    Optional<String> problemOf(Tablet tablet) {
        return problemAmong(tablet::equals);
    }

    private Optional<String> problemAmong(Predicate<Tablet> tablets) {
        return missing.keySet().stream()
                .filter(need -> tablets.test(need.tablet()) && need.stands())
                .findFirst()
                .map(need ->
                        need.tablet().ref().table() + " cannot be read: object " + missing.get(need) + " is missing");
    }

    private void lookOn() {
        while (looking < AT_ONCE && !unseen.isEmpty() && tenure.log().isOpen()) {
            looking++;
            look(unseen.remove());
        }
    }

    /** One that is missing may be put back, so it is looked for again. */
    private void look(Need need) {
        tenure.resume(Needs.lack(tenure.env().store(), need.key())).whenComplete((gone, failure) -> {
            looking--;
            if (failure == null && gone.isPresent() && need.stands()) {
                missing.put(need, gone.get());
            } else if (failure == null) {
                missing.remove(need);
            }
            if (failure != null || missing.containsKey(need)) {
                tenure.after(tenure.settings().sweepInterval(), () -> {
                    unseen.add(need);
                    lookOn();
                });
            }
            lookOn();
        });
    }
}
