/** The client's calls for tables, namespaces and deletes. */
package io.tidewater.client.table;
