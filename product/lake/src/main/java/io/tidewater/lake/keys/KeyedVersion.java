package io.tidewater.lake.keys;

import io.tidewater.lake.deletes.DeleteIndex;
import io.tidewater.lake.iceberg.Manifest;
import java.util.List;
import java.util.Map;

/**
 * All the files of one version of a table with a primary key.
 *
 * @param byManifest its data files
 */
record KeyedVersion(Map<Manifest, List<KeyedFile>> byManifest, List<Manifest> deleteManifests, DeleteIndex deletes) {

    List<KeyedFile> files() {
        return byManifest.values().stream().flatMap(List::stream).toList();
    }
}
