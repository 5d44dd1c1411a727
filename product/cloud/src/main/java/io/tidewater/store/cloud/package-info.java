/** Opens the buckets that URLs name, on whichever cloud they are. */
package io.tidewater.store.cloud;
