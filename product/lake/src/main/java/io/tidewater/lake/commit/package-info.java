/** Checks a commit against its parent version, and writes the new version's metadata files. */
package io.tidewater.lake.commit;
