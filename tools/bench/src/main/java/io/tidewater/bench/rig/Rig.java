package io.tidewater.bench.rig;

import io.tidewater.bench.check.Findings;
import io.tidewater.bench.history.FaultEvent;
import io.tidewater.bench.history.RunClock;
import io.tidewater.bench.history.Sample;
import io.tidewater.client.http.HttpOptions;
import io.tidewater.store.cloud.CloudStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cluster that a run loads: the bench's own, or one that it was pointed at. */
public interface Rig extends AutoCloseable {
    /** Returns once the cluster answers. */
    void start();

    /** Throws if a process that the bench started has stopped. Call it only before the faults begin. */
    void requireRunning();

    List<String> urls();

    /** The token and the certificates that clients need. */
    HttpOptions httpOptions();

    /** Where load processes reach a node instead of at its advertised address. */
    Map<String, String> shortcuts();

    /** What goes before a load process's command to keep it off the cluster's cores. */
    List<String> loadPrefix();

    /** How many cores that leaves them. */
    int loadCores();

    /** Watches the blob service's cores, on which those load processes may run too. Never full unless the bench runs the service. */
    Saturation watchBlobCores(List<Long> loadPids);

    /** Carries out the workload's faults from now on. */
    void startFaults(RunClock clock);

    /** Ends any fault that is still on, brings every node back, and makes the store quick for the checks. */
    List<FaultEvent> settle(Findings findings);

    Sample.@Nullable Usage usage(double loadCpuSeconds);

    /** Opens {@code s3://BUCKET}. */
    CloudStore openStore(String bucket);

    @Override
    void close();
}
