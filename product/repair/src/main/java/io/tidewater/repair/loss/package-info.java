/**
 * {@code tidewater accept-loss}: finds the logs that have lost objects, and lets their shards carry on from what is
 * left.
 */
package io.tidewater.repair.loss;
