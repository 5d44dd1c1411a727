/** The commands with which an operator inspects and repairs a cluster. */
package io.tidewater.cli.operate;
