package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import org.junit.jupiter.api.Test;

class EnvelopesTest {
    private static final List<String> RECORDS = List.of(
            "{'schema':{'type':'int8'},'payload':1}",
            "{'schema':{'type':'int8'},'payload':007}",
            "{'schema':{'type':'int8'},'payload':1,'more':2}",
            "{'schema':{'type':'int8'},'payload':1,'schema':{}}",
            "{'schema':{'type':'int8'},'payload':1} 2",
            "{'schema':{'type':'int8'},'payload':",
            "{'schema':{'type':'int8','payload':'é'},'payload':'ü'}",
            "{'schema':{'type':'int8','payload':2},'payload':3}",
            "{'schema':{'type':'int8'},'p\\u0061yload':{'a':1,'payload':4}}",
            "{'payload':1,'schema':{'type':'int16'}}");

    @Test
    void whatARecordMeansDoesNotDependOnTheOneBeforeIt() {
        for (String before : RECORDS) {
            for (String record : RECORDS) {
                var envelopes = new OriginalJson.Envelopes(null);
                read(envelopes, before);
                assertThat(read(envelopes, record)).isEqualTo(read(new OriginalJson.Envelopes(null), record));
            }
        }
    }

    private static Object read(OriginalJson.Envelopes envelopes, String record) {
        var read = new Object[1];
        Throwable refusal = catchThrowable(
                () -> read[0] = envelopes.read(record.replace('\'', '"').getBytes(UTF_8)));
        return refusal == null ? read[0] : refusal.getMessage();
    }
}
