/** The record of what a run's jobs sent and saw. */
package io.tidewater.bench.history;
