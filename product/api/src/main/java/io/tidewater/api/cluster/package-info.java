/** How clients and nodes describe a cluster: its hash space, its routes and each node's status. */
package io.tidewater.api.cluster;
