/** What the Spark and Flink sinks share: tasks stage rows as parts, and one holder of a transaction commits them. */
package io.tidewater.engine;
