/** Schemas and types, their text and JSON forms, and the rules for changing a schema. */
package io.tidewater.api.schema;
