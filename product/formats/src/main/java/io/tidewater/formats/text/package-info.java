/** What the text formats share: decoding bytes, and parsing and printing values. */
package io.tidewater.formats.text;
