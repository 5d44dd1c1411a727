/** Bytes on their way to the store. The code that writes files and the code that uploads them share these types. Clients do not need them. */
package io.tidewater.api.bytes;
