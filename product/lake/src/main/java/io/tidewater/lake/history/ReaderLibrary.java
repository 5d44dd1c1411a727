package io.tidewater.lake.history;

/** The Iceberg library that a client of the catalog is built on. What the catalog serves allows for the faults of each. */
public enum ReaderLibrary {
    /** Spark, Trino and Flink. */
    JAVA,
    /** PyIceberg, and Polars, which loads tables with it. */
    PYICEBERG,
    OTHER
}
