package io.tidewater.cli.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Only the choice of an address, which sends nothing. The acceptance tests run the command. */
class GlueTest {
    @Test
    void awsIsTheDefaultOnlyWhereNoOtherStoreIsNamed() {
        assertThat(endpointFor(null, Map.of())).isNull();
        assertThat(endpointFor(null, Map.of("AWS_ENDPOINT_URL", "https://s3.eu-west-1.amazonaws.com")))
                .isNull();

        var elsewhere = Map.of("AWS_ENDPOINT_URL", "http://127.0.0.1:7499");
        assertThatThrownBy(() -> endpointFor(null, elsewhere)).hasMessageContaining("--glue-endpoint");
        assertThat(endpointFor("http://127.0.0.1:1", elsewhere)).hasPort(1);
    }

    private static URI endpointFor(String flag, Map<String, String> variables) {
        return Glue.endpointFor(flag, name -> Optional.ofNullable(variables.get(name)));
    }
}
