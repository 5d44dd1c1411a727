/** Wording that error messages share. */
package io.tidewater.api.text;
