package io.tidewater.simulator.world;

/**
 * What a node can run out of. A host without it does any amount of work at once.
 *
 * @param speed how much of a real core each of its cores is
 * @param bytesPerSecond what its link to other hosts carries each way, and its link to the store too
 * @param connections how many it keeps open for clients
 */
public record Hardware(int cores, double speed, long bytesPerSecond, int connections) {}
