/** Jobs: batch programs with several inputs and outputs, whose progress the cluster keeps. */
@NullMarked
package io.tidewater.api.job;

import org.jspecify.annotations.NullMarked;
