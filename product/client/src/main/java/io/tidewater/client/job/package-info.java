/** The calls that open, commit and manage jobs. The Java client, the HTTP routes and the command line all go through them. */
@NullMarked
package io.tidewater.client.job;

import org.jspecify.annotations.NullMarked;
