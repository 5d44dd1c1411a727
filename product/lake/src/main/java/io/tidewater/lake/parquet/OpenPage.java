package io.tidewater.lake.parquet;

/** The page being filled: one byte for each level, and the values that are present, in the plain encoding. */
final class OpenPage {
    final ByteSink repetitions = new ByteSink(1024);
    final ByteSink definitions = new ByteSink(1024);
    final ByteSink values = new ByteSink(16 << 10);
    int slots;
    int present;

    void clear() {
        repetitions.truncate(0);
        definitions.truncate(0);
        values.truncate(0);
        slots = 0;
        present = 0;
    }
}
