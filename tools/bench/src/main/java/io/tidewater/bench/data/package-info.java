/** Makes a workload's rows, so that each can be made again to check it. */
package io.tidewater.bench.data;
