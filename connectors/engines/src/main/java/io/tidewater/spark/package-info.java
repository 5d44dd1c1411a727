/** The Spark data source, which writes a batch or a streaming epoch as one transaction. */
package io.tidewater.spark;
