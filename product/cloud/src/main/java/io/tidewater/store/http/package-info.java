/** What all kinds of store share: connections, requests and answers over HTTP. */
package io.tidewater.store.http;
