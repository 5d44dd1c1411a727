/** Works out where each acknowledged row of a table lies, so that a scan reads it exactly once. */
package io.tidewater.core.scan;
