/**
 * A node as a whole: it claims shards, routes calls to them, follows others as their standby, and hands shards over.
 */
package io.tidewater.core.node;
