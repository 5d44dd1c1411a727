package io.tidewater.repair.verify;

import java.util.List;

/**
 * What an audit of a bucket found.
 *
 * @param changed whether a log moved meanwhile, in which case a running node may explain the faults
 * @param faults one sentence for each, in order; empty if the bucket is sound
 * @param trash stored uploads that are waiting out their retention
 * @param orphans uploads that were never committed, and that a sweep will find
 * @param strays uploads that no log knows of. Like the orphans and those given up, they are left out if there are faults
 *     or changes that can hide references
 * @param givenUp the strays of a cluster that has accepted a loss, which may be the last copy of rows
 */
public record Findings(
        boolean sound,
        boolean changed,
        List<String> faults,
        int objects,
        int shards,
        int tables,
        long baseRows,
        long unpublishedRows,
        List<String> trash,
        List<String> orphans,
        List<String> strays,
        List<String> givenUp) {}
