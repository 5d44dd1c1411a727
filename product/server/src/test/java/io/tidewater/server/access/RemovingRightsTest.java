package io.tidewater.server.access;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.api.table.TableName;
import io.tidewater.api.wire.Call;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovingRightsTest {
    private static final TableName TABLE = TableName.parse("web.clicks");

    @Test
    void onlyAnAdminOfTheNamespaceMayRemoveRows() {
        Grant writer = Grant.NOTHING.with(Role.WRITE, "web").with(Role.ADMIN, "ads");
        Grant admin = Grant.NOTHING.with(Role.ADMIN, "web");
        List<Call<?>> calls = List.of(
                new Call.Cut(TABLE, null, 0),
                new Call.DeleteRows(TABLE, "table", "delete", List.of(1L), 0, "id = 1", 0),
                new Call.SetRetention("web.clicks", "table", 0, null),
                new Call.SetRetention("web", null, 0, null));

        for (Call<?> call : calls) {
            assertThatThrownBy(() -> writer.require(call)).hasMessageContaining("admin role in namespace web");
            assertThatCode(() -> admin.require(call)).doesNotThrowAnyException();
        }
        assertThatCode(() -> writer.require(new Call.ReadRetention("web"))).doesNotThrowAnyException();
        assertThatThrownBy(() -> admin.require(new Call.ReadRetention("ads.views")))
                .hasMessageContaining("read role");
    }
}
