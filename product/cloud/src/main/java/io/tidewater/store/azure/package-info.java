/** Containers on Azure Blob Storage: requests, signatures and credentials. */
package io.tidewater.store.azure;
