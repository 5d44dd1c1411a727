/** What all commands share: connection flags, confirmation prompts and exit codes. */
package io.tidewater.cli.command;
