/** What every part of a node is handed: its clock, store, settings and counters. */
package io.tidewater.core.runtime;
