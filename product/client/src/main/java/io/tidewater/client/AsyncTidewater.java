package io.tidewater.client;

import io.tidewater.client.checkpoint.Checkpoints;
import io.tidewater.client.job.Jobs;
import io.tidewater.client.scan.Scans;
import io.tidewater.client.stream.Streams;
import io.tidewater.client.table.Deletes;
import io.tidewater.client.table.Namespaces;
import io.tidewater.client.table.Tables;
import io.tidewater.client.transaction.Transactions;
import io.tidewater.protocol.routing.Router;

/**
 * A client's operations as futures, each of which can be cancelled. They complete on a thread that many clients share,
 * so whatever is chained to them must not block.
 *
 * @param router sends any single call of the protocol
 */
public record AsyncTidewater(
        Tables tables,
        Namespaces namespaces,
        Streams streams,
        Transactions transactions,
        Jobs jobs,
        Checkpoints checkpoints,
        Scans scans,
        Deletes deletes,
        Router router) {}
