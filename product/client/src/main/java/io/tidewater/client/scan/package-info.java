/** Streams a scan's rows, and resumes at another node if the response breaks off. */
package io.tidewater.client.scan;
