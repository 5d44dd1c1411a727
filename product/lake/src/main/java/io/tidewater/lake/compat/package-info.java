/**
 * What Tidewater writes differently so that stock readers get the right rows, within what Iceberg's and Parquet's
 * specifications allow. Each rule names the reader that needs it. The rules are pure, and use no other package of the lake.
 */
package io.tidewater.lake.compat;
