/** The processes and jobs that put load on the cluster. */
package io.tidewater.bench.load;
