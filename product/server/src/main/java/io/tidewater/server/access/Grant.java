package io.tidewater.server.access;

import io.tidewater.api.error.ErrorCode;
import io.tidewater.api.error.TidewaterException;
import io.tidewater.api.wire.Call;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What the bearer of one token may do. Each {@code require} fails as {@link ErrorCode#FORBIDDEN}.
 *
 * @param roles by namespace, where {@link #EVERYWHERE} stands for all of them
 * @param bearer how the log names the token, without giving it away
 */
public record Grant(Map<String, Role> roles, String bearer) {
    public static final String EVERYWHERE = "*";
    public static final Grant NOTHING = new Grant(Map.of(), "nobody");
    public static final Grant EVERYTHING = new Grant(Map.of(EVERYWHERE, Role.NODE), "a local caller");

    public boolean allows(Role wanted, String namespace) {
        return holds(wanted, EVERYWHERE) || holds(wanted, namespace);
    }

    /** Whether it may know of things that are not any one namespace's. */
    public boolean seesEverything() {
        return holds(Role.READ, EVERYWHERE);
    }

    /** The namespaces that it may read, when it does not see everything. */
    public Set<String> namespaces() {
        return roles.keySet();
    }

    public void require(Role wanted, String namespace) {
        if (!allows(wanted, namespace)) {
            String where = namespace.equals(EVERYWHERE) ? "every namespace (*)" : "namespace " + namespace;
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN, "this needs a token with the " + wanted + " role in " + where);
        }
    }

    /** A listing or ranking without a namespace and a status pass, and must be cut down to what the bearer may see. */
    public void require(Call<?> call) {
        switch (call) {
            case Call.BetweenNodes _ -> require(Role.NODE, EVERYWHERE);
            case Call.CommitIfUnchanged checked -> require(checked.commit());
            case Call.ListJobs list -> require(Role.READ, list.namespace());
            case Call.ToJob<?> toJob -> requireFor(toJob);
            case Call.ToTablet<?> toTablet ->
                require(roleFor(toTablet), toTablet.table().namespace());
            case Call.ListTables list -> {
                if (list.namespace() != null) {
                    require(Role.READ, list.namespace());
                }
            }
            case Call.Top top -> {
                if (top.namespaces() != null) {
                    top.namespaces().forEach(namespace -> require(Role.READ, namespace));
                }
            }
            case Call.Usage usage -> {
                if (usage.namespaces() != null) {
                    usage.namespaces().forEach(namespace -> require(Role.READ, namespace));
                }
            }
            case Call.DescribeNamespace describe -> require(Role.READ, describe.namespace());
            case Call.SetDefaultRetention set -> require(Role.ADMIN, set.namespace());
            case Call.PublishEveryMerge set -> require(Role.ADMIN, set.namespace());
            case Call.ConvertRows convert -> require(Role.WRITE, convert.table().namespace());
            case Call.GetRoutes _, Call.GetStatus _ -> {}
            default -> require(Role.ADMIN, EVERYWHERE);
        }
    }

    /** A node finishes a job's commit with its own rights, so the sender's are checked for every output beforehand. */
    private void requireFor(Call.ToJob<?> call) {
        if (!allows(Role.WRITE, call.namespace())) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN,
                    "job %s needs a token with the write role in namespace %s. To keep a job in a namespace that you may write, name it NAMESPACE.%s"
                            .formatted(call.job(), call.namespace(), call.job().name()));
        }
        if (call instanceof Call.CommitJob commit) {
            commit.outputs()
                    .forEach(output -> require(Role.WRITE, output.table().namespace()));
        }
    }

    /** The call as it goes on from this bearer. Only the table's home knows whether one who is no admin may replace its rows. */
    @SuppressWarnings("unchecked") // It stays the same kind of call.
    public <C extends Call<?>> C mark(C call) {
        if (call instanceof Call.CommitIfUnchanged(var commit, var read)) {
            return (C) new Call.CommitIfUnchanged(mark(commit), read);
        }
        return call instanceof Call.CommitParts commit
                        && commit.replace() != null
                        && !allows(Role.ADMIN, commit.table().namespace())
                ? (C) commit.asWriter()
                : call;
    }

    Grant with(Role role, String namespace) {
        var all = new HashMap<>(roles);
        all.merge(namespace, role, (held, added) -> held.includes(added) ? held : added);
        return new Grant(Map.copyOf(all), bearer);
    }

    private boolean holds(Role wanted, String namespace) {
        Role held = roles.get(namespace);
        return held != null && held.includes(wanted);
    }

    /** A call that is not listed needs the highest role, so that a new one is never open by oversight. */
    private static Role roleFor(Call.ToTablet<?> call) {
        return switch (call) {
            case Call.Append _, Call.OpenStream _, Call.DeleteStream _, Call.BringColumns _, Call.FindKey _ ->
                Role.WRITE;
            case Call.CreateTable create when create.restoring() == null -> Role.CREATE;
            case Call.DescribeTable _, Call.ListStreams _, Call.ReadTablet _ -> Role.READ;
            case Call.CommitParts commit when commit.replace() != null && !commit.needsPermit() -> Role.ADMIN;
            case Call.OpenTransaction _, Call.CommitParts _, Call.DeleteTransaction _ -> Role.WRITE;
            case Call.ListTransactions _, Call.TableStats _ -> Role.READ;
            case Call.Seal _, Call.Compact _, Call.Watch _, Call.ScanTable _ -> Role.READ;
            default -> Role.ADMIN;
        };
    }
}
