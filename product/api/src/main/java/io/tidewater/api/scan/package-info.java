/** What a scan asks for, and how a node tells a client to read part of the answer straight from a data file. */
package io.tidewater.api.scan;
