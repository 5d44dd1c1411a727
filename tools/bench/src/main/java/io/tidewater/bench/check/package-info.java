/** Checks a run's rows and receipts against what its jobs were told. */
package io.tidewater.bench.check;
