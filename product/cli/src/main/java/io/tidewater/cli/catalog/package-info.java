/** The commands that make tables known to other catalogs. */
package io.tidewater.cli.catalog;
