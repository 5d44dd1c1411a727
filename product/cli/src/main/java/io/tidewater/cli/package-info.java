/** The entry point of the command line, and its tree of commands. */
package io.tidewater.cli;
