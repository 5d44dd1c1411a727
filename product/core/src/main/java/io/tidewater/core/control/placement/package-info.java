/**
 * Which node should own each shard and which should stand by, and the routes that follow for clients. It only advises: a node
 * owns a shard once its claim is in the log.
 */
package io.tidewater.core.control.placement;
