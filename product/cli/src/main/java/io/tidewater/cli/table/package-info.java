/** The commands that create, describe, change and drop tables and namespaces. */
package io.tidewater.cli.table;
