/** The frames of a client's WebSocket connection. docs/connection.md is the specification. */
package io.tidewater.protocol.frame;
