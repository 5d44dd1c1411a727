/** A node's settings: their names, defaults, parsing and validation. */
package io.tidewater.server.settings;
