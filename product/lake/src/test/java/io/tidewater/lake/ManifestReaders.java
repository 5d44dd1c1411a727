package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.iceberg.Entries;
import io.tidewater.lake.iceberg.Manifest;
import io.tidewater.lake.iceberg.ManifestLists;
import io.tidewater.lake.iceberg.Manifests;
import io.tidewater.lake.iceberg.PartitionSpecs;
import io.tidewater.lake.iceberg.TableSpecs;
import io.tidewater.lake.object.LakeStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;

/** Compares Tidewater's reader of manifests with Iceberg's. */
final class ManifestReaders {
    private ManifestReaders() {}

    static void assertAgreeOn(TestTable table) {
        String list = table.base.manifestListKey();
        if (list == null) {
            return;
        }
        TableSpecs specs = new PartitionSpecs().of(table.definition);
        for (Manifest manifest : ManifestLists.read(table.store.objects.get(list))) {
            byte[] bytes = table.store.objects.get(LakeStore.keyIn(manifest.path()));
            if (!manifest.is(Manifest.Kind.DELETES)) {
                assertThat(describe(Manifests.parse(manifest, bytes, specs)))
                        .isEqualTo(describe(Manifests.parseAsIceberg(manifest, bytes, specs)));
            }
        }
    }

    private static List<List<?>> describe(Entries files) {
        var all = new ArrayList<List<?>>();
        for (DataFile file : files) {
            all.add(Arrays.asList(
                    file.specId(),
                    file.location(),
                    IntStream.range(0, file.partition().size())
                            .mapToObj(i -> file.partition().get(i, Object.class))
                            .toList(),
                    file.recordCount(),
                    file.fileSizeInBytes(),
                    file.splitOffsets(),
                    file.dataSequenceNumber(),
                    file.fileSequenceNumber(),
                    file.columnSizes(),
                    file.valueCounts(),
                    file.nullValueCounts(),
                    file.nanValueCounts(),
                    file.lowerBounds(),
                    file.upperBounds()));
        }
        return all;
    }
}
