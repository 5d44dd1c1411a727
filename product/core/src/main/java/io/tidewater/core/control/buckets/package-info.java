/** Which buckets belong to this cluster, as opposed to copies or another cluster's, and which of them this node can use. */
package io.tidewater.core.control.buckets;
