/** Scenarios that push a cluster to its limits, such as overload and very many tables. */
package io.tidewater.bench.trouble;
