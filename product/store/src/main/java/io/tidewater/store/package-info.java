/**
 * The interface to an object store, and what is built on it for any store: retries, hedging, priorities and several
 * buckets.
 */
package io.tidewater.store;
