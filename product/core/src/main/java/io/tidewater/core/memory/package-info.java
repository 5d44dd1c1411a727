/** Divides a node's heap among its uses, and counts what each of them holds. */
package io.tidewater.core.memory;
