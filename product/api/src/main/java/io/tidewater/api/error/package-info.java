/** The one exception that callers see, and its codes, which are the same in every client. */
package io.tidewater.api.error;
