/** The training runs from which a build makes the JVM's ahead-of-time caches. */
package io.tidewater.cli.rehearsal;
