package io.tidewater.core.shard.calls;

import io.tidewater.api.Limits;
import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.table.NamespaceRules;
import io.tidewater.api.time.Futures;
import io.tidewater.api.wire.Call;
import io.tidewater.api.wire.Reply;
import io.tidewater.core.format.record.LogRecord;
import io.tidewater.core.format.record.SavedNamespace;
import io.tidewater.core.log.ShardLog;
import io.tidewater.core.shard.context.ShardContext;
import io.tidewater.core.shard.state.ShardState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Namespaces' rules. The shard at position 0 decides them and gives every other shard a copy, so that neither an append nor a
 * table's creation depends on a second shard.
 */
public final class NamespaceCalls {
    private final ShardContext context;
    private final ShardState state;
    private final Map<NamespaceRules, CompletableFuture<Void>> spreading = new HashMap<>();

    public NamespaceCalls(ShardContext context) {
        this.context = context;
        this.state = context.state();
    }

    /** Finishes what an earlier owner began. */
    public void start() {
        if (state.shard().start() == 0) {
            List.copyOf(state.namespaces().keySet()).forEach(namespace -> keepSpreading(namespace, 0));
        }
    }

    public CompletableFuture<Reply> describe(Call.DescribeNamespace call) {
        return context.log().confirm().thenApply(_ -> new Reply.Namespace(state.rulesOf(call.namespace())));
    }

    public CompletableFuture<Reply> change(
            String namespace, NamespaceRules.Rule rule, int fromRevision, UnaryOperator<NamespaceRules> change) {
        return context.log().confirm().thenCompose(_ -> logUntilInForce(namespace, rule, fromRevision, change));
    }

    public CompletableFuture<Reply> setPublishing(Call.PublishEveryMerge call) {
        TableCalls.requireLevel5(context, TableCalls.PUBLISHING_RULE);
        return change(
                call.namespace(),
                NamespaceRules.Rule.PUBLISHING,
                call.fromRevision(),
                rules -> rules.withPublishesEveryMerge(call.on()));
    }

    /** The mark is never taken away, so a late copy of this call can undo nothing. */
    public CompletableFuture<Reply> markMixedCase(Call.MarkMixedCase call) {
        NamespaceRules now = state.rulesOf(call.namespace());
        if (now.mixedCase() != null) {
            return keepSpreading(call.namespace(), 0).thenApply(_ -> new Reply.Namespace(now));
        }
        if (isFullFor(now)) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    Limits.MAX_NAMESPACES_WITH_RULES + " namespaces have rules or names with capital letters, which is"
                            + " the limit: write this name in lower case");
        }
        return log(now.withMixedCase().withRevision(now.revision() + 1), true).thenCompose(_ -> markMixedCase(call));
    }

    private boolean isFullFor(NamespaceRules now) {
        return now.revision() == 0 && state.namespaces().size() >= Limits.MAX_NAMESPACES_WITH_RULES;
    }

    public CompletableFuture<Reply> install(Call.InstallNamespace call) {
        return log(call.rules(), false)
                .thenApply(_ -> new Reply.ShardEnd(state.shard().end()));
    }

    /** A record counts for nothing if another has taken its revision, so the change is then worked out again. */
    private CompletableFuture<Reply> logUntilInForce(
            String namespace, NamespaceRules.Rule rule, int fromRevision, UnaryOperator<NamespaceRules> change) {
        NamespaceRules now = state.rulesOf(namespace);
        NamespaceRules wanted = change.apply(now);
        boolean full = isFullFor(now);
        if (now.equals(wanted) && (full || !state.ruleChangesOf(namespace).beginConfirming(rule, fromRevision))) {
            return keepSpreading(namespace, 0).thenApply(_ -> new Reply.Namespace(now));
        }
        if (full) {
            throw new TidewaterException(
                    ErrorCode.LIMIT_EXCEEDED,
                    Limits.MAX_NAMESPACES_WITH_RULES + " namespaces have been given rules, which is the limit");
        }
        state.ruleChangesOf(namespace).requireUnchangedSince(fromRevision, wanted, "namespace " + namespace);
        return log(wanted.withRevision(now.revision() + 1), true)
                .thenCompose(_ -> logUntilInForce(namespace, rule, fromRevision, change));
    }

    /** Gives the outcome of one attempt. Others follow if that fails. */
    private CompletableFuture<Void> keepSpreading(String namespace, int failures) {
        SavedNamespace saved = state.namespaces().get(namespace);
        if (saved == null || !saved.spreading()) {
            return Futures.done();
        }
        NamespaceRules rules = saved.restore();
        CompletableFuture<Void> attempt = spreading.get(rules);
        if (attempt == null) {
            attempt = installElsewhere(rules).thenCompose(_ -> log(rules, false));
            spreading.put(rules, attempt);
            attempt.whenComplete((_, failure) -> {
                spreading.remove(rules);
                if (failure != null) {
                    context.failures().report("giving every shard the rules of " + namespace, failure);
                    context.chores().retry(failures, () -> keepSpreading(namespace, failures + 1));
                }
            });
        }
        return attempt;
    }

    private CompletableFuture<Void> installElsewhere(NamespaceRules rules) {
        return EveryShard.from(
                state.shard().end(),
                position -> context.call(new Call.InstallNamespace(position, rules, state.incarnation()))
                        .thenApply(Reply.ShardEnd::end));
    }

    private CompletableFuture<Void> log(NamespaceRules rules, boolean isSpreading) {
        return context.log()
                .commit(new LogRecord.Ruled(SavedNamespace.of(rules, isSpreading)), ShardLog.Pace.NOW)
                .thenRun(() -> {});
    }
}
