/** Prometheus metrics, health checks and the figures that the console shows. */
package io.tidewater.server.metrics;
