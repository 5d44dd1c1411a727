/** The commands that run a node, a development cluster or the stand-in for S3. */
package io.tidewater.cli.serve;
