/** Records which commit added each row, so that a reader can ask for the rows since a position. */
package io.tidewater.lake.stamp;
