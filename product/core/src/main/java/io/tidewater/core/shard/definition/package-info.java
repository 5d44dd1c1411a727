/** Carries a table's creation, schema changes and drop from its home to its other tablets, whoever began them. */
package io.tidewater.core.shard.definition;
