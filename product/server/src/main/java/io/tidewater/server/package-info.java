/** Starts a node: it wires core to real threads, sockets, the disk and the object store. */
package io.tidewater.server;
