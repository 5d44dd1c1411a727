/** The commands that start the load generator and the demo. */
package io.tidewater.cli.bench;
