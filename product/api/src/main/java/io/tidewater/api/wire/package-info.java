/** Every call that a client or a node can send, every reply, and their encoding. */
package io.tidewater.api.wire;
