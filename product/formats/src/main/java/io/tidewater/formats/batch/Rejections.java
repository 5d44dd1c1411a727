package io.tidewater.formats.batch;

import io.tidewater.api.rows.BadRowException;

/** Hears of each row that does not fit, in order. */
public interface Rejections {
    /** Leaves the row out, and says whether to read on. */
    boolean reject(BadRowException bad);
}
