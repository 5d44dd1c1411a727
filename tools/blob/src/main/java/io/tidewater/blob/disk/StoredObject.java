package io.tidewater.blob.disk;

/** An index entry: which bytes of which data file hold an object, their {@link Content#tag}, and when they were stored. */
public record StoredObject(long file, long offset, long length, String tag, long modifiedMillis) {}
