/**
 * What a checkpoint hands to its caller: the ticket that names the sealed rows, and the receipt that proves them
 * merged.
 */
package io.tidewater.api.checkpoint;
