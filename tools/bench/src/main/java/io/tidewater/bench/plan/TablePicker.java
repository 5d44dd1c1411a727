package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload.Pick;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Draws tables from a list of candidates. */
final class TablePicker {
    private final Pick pick;
    private final List<Table> candidates;
    private final double[] cumulativeRates;

    TablePicker(Pick pick, List<Table> candidates) {
        this.pick = pick;
        this.candidates = candidates;
        this.cumulativeRates = new double[candidates.size()];
        double total = 0;
        for (int i = 0; i < cumulativeRates.length; i++) {
            total += candidates.get(i).rowsPerSecond();
            cumulativeRates[i] = total;
        }
    }

    /** The draws of one firing. Only {@link Pick#DISTINCT} depends on their order. */
    Function<Dice, Table> draws(Dice firing) {
        return switch (pick) {
            case UNIFORM -> dice -> candidates.get((int) dice.below(candidates.size()));
            case TRAFFIC -> this::byTraffic;
            case DISTINCT -> new Deck(firing.of("shuffle"));
        };
    }

    private Table byTraffic(Dice dice) {
        double point = dice.unit() * cumulativeRates[cumulativeRates.length - 1];
        int found = Arrays.binarySearch(cumulativeRates, point);
        return candidates.get(found >= 0 ? found : -found - 1);
    }

    /** A Fisher-Yates shuffle, carried only as far as the cards that are dealt. */
    private final class Deck implements Function<Dice, Table> {
        private final List<Table> cards = new ArrayList<>(candidates);
        private final Dice shuffle;
        private long dealt;

        Deck(Dice shuffle) {
            this.shuffle = shuffle;
        }

        @Override
        public Table apply(Dice unused) {
            int top = (int) (dealt % cards.size());
            if (dealt++ < cards.size()) {
                Collections.swap(cards, top, top + (int) shuffle.of(top).below(cards.size() - top));
            }
            return cards.get(top);
        }
    }
}
