/** Checks an append's rows before they are logged, so that none can fail later in a merge. */
package io.tidewater.core.rows;
