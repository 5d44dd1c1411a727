/** What a node keeps on its disk: cached packs, and the last position that it wrote in each log. */
package io.tidewater.server.cache;
