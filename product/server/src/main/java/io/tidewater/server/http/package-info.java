/** The node's HTTP server: listening, TLS, routing and streaming responses. */
package io.tidewater.server.http;
