/** The stored objects that describe a backup. */
package io.tidewater.core.format.backup;
