/** Takes calls from HTTP requests and WebSockets, checks them, and hands them to the node. */
package io.tidewater.server.calls;
