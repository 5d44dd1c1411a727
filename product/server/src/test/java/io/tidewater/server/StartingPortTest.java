package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.catalog.CatalogApi;
import io.tidewater.server.http.Connections;
import io.tidewater.server.http.HttpListener;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.apache.iceberg.rest.responses.ErrorResponseParser;
import org.junit.jupiter.api.Test;

class StartingPortTest {
    @Test
    void eachClientIsRefusedInTheFormThatItReads() {
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var listener = new HttpListener(address, null, 1, new Connections(10), CatalogApi.DIALECT)) {
            var http = new Http("http://127.0.0.1:" + listener.port());

            var error =
                    ErrorResponseParser.fromJson(http.get("/iceberg/v1/config").text());

            assertThat(error.code()).isEqualTo(503);
            assertThat(error.type()).isEqualTo("ServiceUnavailableException");
            assertThat(http.get("/v1/tables").text()).contains("\"code\":\"unavailable\"");
        }
    }
}
