/** The handles and states that clients and nodes exchange during a transaction. */
package io.tidewater.api.transaction;
