/** Serves the web console. */
package io.tidewater.server.console;
