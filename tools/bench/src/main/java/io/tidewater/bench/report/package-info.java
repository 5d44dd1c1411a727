/** Turns a run's record into percentiles, costs and a printed report. */
package io.tidewater.bench.report;
