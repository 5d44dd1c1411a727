/** The Kafka Connect sink, which stores each record of a topic exactly once. */
package io.tidewater.kafka;
