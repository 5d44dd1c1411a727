/** Holds a transaction's name, stages its rows, and commits them with a cursor. */
package io.tidewater.client.transaction;
