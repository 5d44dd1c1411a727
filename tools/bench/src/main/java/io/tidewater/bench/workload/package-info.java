/** Parses and validates workload files. */
package io.tidewater.bench.workload;
