/** The Java client's entry points, one blocking and one asynchronous. */
package io.tidewater.client;
