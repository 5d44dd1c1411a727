/** The commands that take a checkpoint, or run one of its steps alone. */
package io.tidewater.cli.checkpoint;
