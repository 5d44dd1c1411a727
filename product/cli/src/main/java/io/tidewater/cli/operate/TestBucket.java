package io.tidewater.cli.operate;

import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.store.cloud.CloudStore;
import io.tidewater.store.cloud.Contract.Finding;
import io.tidewater.store.cloud.Contract.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "test",
        header = "Test whether a bucket does all that Tidewater needs.",
        description = "It writes about 1,200 objects and 10 MB under probes/ in the prefix, and deletes them again."
                + " It is safe on a bucket that a cluster is using. It exits with 1 if any check fails.",
        footer = "tidewater bucket test \"$TIDEWATER_STORE\"")
final class TestBucket extends Action {
    @Parameters(paramLabel = "URL", description = "The bucket and prefix, as a node's --store would name them.")
    private String url = "";

    @Option(
            names = "--endpoint",
            paramLabel = "URL",
            description = "The store, if it is not the cloud's own. Or set TIDEWATER_ENDPOINT.")
    private @Nullable String endpoint;

    record Check(String check, String verdict, String detail) {}

    record Report(String bucket, boolean passed, List<Check> checks) {}

    @Override
    public Exit run(Terminal terminal) {
        if (url.contains(",")) {
            throw badUsage("give one bucket at a time");
        }
        var findings = new ArrayList<Finding>();
        try (var store = CloudStore.open(
                url,
                endpoint != null
                        ? endpoint
                        : terminal.variable("TIDEWATER_ENDPOINT").orElse(null))) {
            store.test(0, finding -> {
                findings.add(finding);
                if (!json()) {
                    report(
                            terminal,
                            finding,
                            "%-8s %s%s"
                                    .formatted(
                                            verdictOf(finding),
                                            finding.check(),
                                            finding.detail().isEmpty() ? "" : ": " + finding.detail()));
                }
            });
        }
        boolean passed = findings.stream().noneMatch(finding -> finding.verdict() == Verdict.FAILED);
        List<Check> checks = findings.stream()
                .map(finding -> new Check(finding.check(), verdictOf(finding), finding.detail()))
                .toList();
        report(
                terminal,
                new Report(url, passed, checks),
                url + (passed ? " does all that Tidewater needs." : " fails Tidewater's test."));
        return passed ? Exit.DONE : Exit.FAILED;
    }

    private static String verdictOf(Finding finding) {
        return finding.verdict().name().toLowerCase(Locale.ROOT);
    }
}
