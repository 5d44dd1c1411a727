/** The client's sockets: HTTP requests, WebSockets and TLS. */
package io.tidewater.client.http;
