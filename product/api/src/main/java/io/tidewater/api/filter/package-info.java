/** The filters that scans, deletes and replacements take: their syntax, and how they are evaluated on a batch. */
package io.tidewater.api.filter;
