package io.tidewater.client.routing;

import io.tidewater.api.time.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Calls that wait for the same thing: one request's answer, the end of one pause, or an owner. */
final class Group {
    /** The node that they went to or will go to; absent while their shards have no owner. */
    final @Nullable String address;

    final Set<Pending> calls = new LinkedHashSet<>();

    @Nullable
    Future<?> request;

    Scheduler.@Nullable Timer timer;

    Group(@Nullable String address) {
        this.address = address;
    }

    void add(Pending pending) {
        calls.add(pending);
        pending.group = this;
    }

    /** Stops the timer and the request, and gives back the calls. */
    List<Pending> disband() {
        if (timer != null) {
            timer.cancel();
        }
        if (request != null) {
            request.cancel(false);
        }
        List<Pending> members = List.copyOf(calls);
        members.forEach(pending -> pending.group = null);
        calls.clear();
        return members;
    }
}
