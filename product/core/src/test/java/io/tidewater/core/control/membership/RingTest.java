package io.tidewater.core.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RingTest {
    @Test
    void everyNodeHasANeighbourInAnotherZoneWhichKnowsThat() {
        var zones = new HashMap<String, String>();
        IntStream.range(0, 600).forEach(i -> zones.put("https://node-" + i, "zone-" + i % 2));
        var ring = new Ring(zones.keySet().stream(), zones);

        zones.forEach((node, zone) -> {
            List<String> standbys = ring.after(node, Ring.REACH);
            assertThat(standbys).anyMatch(other -> !zone.equals(zones.get(other)));
            standbys.forEach(
                    standby -> assertThat(ring.before(standby, Ring.REACH)).contains(node));
        });
        assertThat(zones.keySet()).anyMatch(node -> ring.after(node, Ring.REACH).size() > Ring.REACH);
    }
}
