/** The limits that clients and nodes both enforce. The packages below this one hold the values that they exchange. */
package io.tidewater.api;
