/** Output for people: aligned tables, units and progress bars. */
package io.tidewater.cli.terminal;
