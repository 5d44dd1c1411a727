/**
 * Notices that the store has lost objects which it had confirmed, as when a bucket is put back to an earlier time. The guarantees
 * assume that this never happens, so these checks only turn a silent loss into a refusal. The log reaches them through
 * {@link io.tidewater.core.log.LossGuard}, and {@code accept-loss} is the way on from a refusal.
 */
package io.tidewater.core.loss;
