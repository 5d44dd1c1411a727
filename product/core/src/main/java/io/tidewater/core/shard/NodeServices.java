package io.tidewater.core.shard;

import io.tidewater.core.log.LossGuard;
import io.tidewater.core.runtime.Counters;
import io.tidewater.core.runtime.Environment;
import io.tidewater.core.runtime.Settings;
import io.tidewater.core.runtime.Stalls;
import io.tidewater.protocol.routing.Caller;
import java.util.Set;

/**
 * What a node hands to each of its shards, besides leases.
 *
 * @param fetchCalls delivers the calls that are waiting for the loop. It must run there, and the others on any thread
 * @param limitedNamespaces where shards say which namespaces have a limit on their rate
 */
public record NodeServices(
        Environment env,
        LossGuard lossGuard,
        Settings settings,
        Counters counters,
        Caller caller,
        Stalls stalls,
        Runnable fetchCalls,
        Set<String> limitedNamespaces) {}
