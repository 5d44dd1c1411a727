/**
 * Everything that is stored: object keys, envelopes, checksums and format levels. docs/format.md is the specification.
 */
package io.tidewater.core.format;
