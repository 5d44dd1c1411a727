/** {@code tidewater verify}: checks that every object which the logs name is stored and whole. */
package io.tidewater.repair.verify;
