/** Tokens, the rights that they grant, and the audit log. */
package io.tidewater.server.access;
