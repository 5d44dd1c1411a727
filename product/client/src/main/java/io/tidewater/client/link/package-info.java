/** Keeps one connection to each node in use, and sends appends on it as far as the node's credit allows. */
package io.tidewater.client.link;
