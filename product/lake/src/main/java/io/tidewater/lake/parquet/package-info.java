/** The Parquet writer. It can copy pages that are already encoded, which is what makes a merge cheap. */
package io.tidewater.lake.parquet;
