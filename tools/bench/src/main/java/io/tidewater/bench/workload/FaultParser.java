package io.tidewater.bench.workload;

import io.tidewater.bench.workload.Fault.Details;
import io.tidewater.bench.workload.Fault.Kind;
import io.tidewater.bench.workload.Fault.Target;
import io.tidewater.blob.Profile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Checks the entries of a workload's {@code faults}. */
final class FaultParser {
    private static final String OWNER = "owner:";
    private static final String USUAL_KEYS = WorkloadParser.SCHEDULE + "kind for_s";

    private final int nodes;
    private final Function<Entry, Schedule> schedules;
    private final BiFunction<Entry, String, String> existingGroup;
    private final Set<Integer> joiners = new HashSet<>();

    FaultParser(int nodes, Function<Entry, Schedule> schedules, BiFunction<Entry, String, String> existingGroup) {
        this.nodes = nodes;
        this.schedules = schedules;
        this.existingGroup = existingGroup;
    }

    static String profile(Entry name) {
        return name.oneOf(Stream.of(Profile.values()).map(Profile::toString).toList());
    }

    Fault parse(Entry entry) {
        Kind kind = entry.get("kind").oneOf(Kind.values());
        entry.allowing(keysOf(kind));
        Target target = kind == Kind.BLOB_CRAWL || kind == Kind.BLOB_PROFILE
                ? new Target.Indexes(List.of())
                : target(entry.get("node"));
        Schedule schedule = schedules.apply(entry);
        if (kind == Kind.JOIN) {
            admit(entry, schedule, target);
        }
        long forMicros = kind == Kind.JOIN ? 0 : entry.get("for_s").secondsAsMicros();
        return new Fault(schedule, kind, target, forMicros, details(kind, entry));
    }

    private static String keysOf(Kind kind) {
        return switch (kind) {
            case KILL, WIPE, RESTART, ROLL, PAUSE, CUT_PEERS, CUT_BLOB -> USUAL_KEYS + " node";
            case JOIN -> "at_s kind node";
            case CRAWL -> USUAL_KEYS + " node stop_ms run_ms";
            case LINK -> USUAL_KEYS + " node bucket delay_ms mb_per_s loss down";
            case BLOB_CRAWL -> USUAL_KEYS + " stop_ms run_ms";
            case BLOB_PROFILE -> USUAL_KEYS + " profile";
        };
    }

    private static Details details(Kind kind, Entry entry) {
        return switch (kind) {
            case KILL, WIPE, RESTART, ROLL, JOIN, PAUSE, CUT_PEERS, CUT_BLOB -> new Details.None();
            case CRAWL, BLOB_CRAWL -> new Details.Turns(turn(entry.get("stop_ms")), turn(entry.get("run_ms")));
            case BLOB_PROFILE -> new Details.OtherProfile(Profile.named(profile(entry.get("profile"))));
            case LINK ->
                new Details.Link(
                        entry.find("bucket")
                                .map(bucket -> (int) bucket.whole(0, 999))
                                .orElse(null),
                        entry.find("delay_ms").map(Entry::millisAsMicros).orElse(0L),
                        entry.find("mb_per_s")
                                .map(rate -> rate.number(0.001, 1e6) * 1e6)
                                .orElse(Double.POSITIVE_INFINITY),
                        entry.find("loss").map(loss -> loss.number(0, 0.9)).orElse(0.0),
                        entry.find("down").map(Entry::flag).orElse(false));
        };
    }

    private static long turn(Entry millis) {
        return Math.round(millis.number(1, 1e9) * 1e3);
    }

    private void admit(Entry entry, Schedule schedule, Target target) {
        if (schedule.firings() == 0) {
            throw entry.get("at_s").refusal("must be less than duration_s");
        }
        if (!(target instanceof Target.Indexes(List<Integer> late))
                || !late.stream().allMatch(joiners::add)
                || joiners.size() == nodes) {
            throw entry.get("node").refusal("must name nodes by index, each once, and leave one to begin with");
        }
    }

    private Target target(Entry node) {
        if (node.json().isNumber()) {
            return new Target.Indexes(List.of(index(node)));
        }
        if (node.json().isArray() && !node.json().isEmpty()) {
            return new Target.Indexes(node.each(this::index).stream().distinct().toList());
        }
        String text = node.json().asText();
        if (text.startsWith(OWNER)) {
            return new Target.OwnerOf(existingGroup.apply(node, text.substring(OWNER.length())));
        }
        return switch (text) {
            case "random" -> new Target.AtRandom();
            case "next" -> new Target.InTurn();
            case "all" -> new Target.All();
            default ->
                throw node.refusal(
                        "must be an index, \"random\", \"next\", \"all\" or \"owner:<group>\", or a list of indexes");
        };
    }

    private int index(Entry node) {
        return (int) node.whole(0, nodes - 1);
    }
}
