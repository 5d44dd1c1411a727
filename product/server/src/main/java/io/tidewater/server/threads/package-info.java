/** A node's threads, their kernel priorities, and the measurement of their processor time. */
package io.tidewater.server.threads;
