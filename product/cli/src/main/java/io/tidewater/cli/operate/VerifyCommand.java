package io.tidewater.cli.operate;

import static io.tidewater.api.text.Words.counted;
import static io.tidewater.cli.terminal.Units.number;

import io.tidewater.cli.command.Action;
import io.tidewater.cli.command.Exit;
import io.tidewater.cli.command.StoreFlags;
import io.tidewater.cli.terminal.Terminal;
import io.tidewater.repair.verify.Findings;
import io.tidewater.repair.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify",
        header = "Audit a cluster's bucket, with every node down.",
        description =
                "It replays each log, reads every object in use, and writes nothing. A fault makes it exit with 1.",
        footer = "tidewater verify --store \"$TIDEWATER_STORE\"")
public final class VerifyCommand extends Action {
    private static final int FAULTS_SHOWN = 50;

    @Mixin
    private StoreFlags store;

    @Override
    public Exit run(Terminal terminal) {
        Findings findings = store.read(terminal, objects -> Verifier.verify(objects, terminal::progress));
        report(terminal, findings, describe(findings));
        if (findings.changed()) {
            terminal.note(
                    "The bucket changed while it was read, so a node is running. Stop them all and verify again.");
        }
        if (findings.sound()) {
            return Exit.DONE;
        }
        return findings.changed() ? Exit.NOT_FINISHED : Exit.FAILED;
    }

    private static String describe(Findings findings) {
        List<String> faults = findings.faults();
        var lines = new ArrayList<String>();
        lines.add(findings.sound() ? "sound" : counted(faults.size(), "fault"));
        faults.stream().limit(FAULTS_SHOWN).forEach(fault -> lines.add("  " + fault));
        if (faults.size() > FAULTS_SHOWN) {
            lines.add("  and " + number(faults.size() - FAULTS_SHOWN) + " more, which --json lists");
        }
        lines.add("%s, %s and %s"
                .formatted(
                        counted(findings.objects(), "object"),
                        counted(findings.shards(), "shard"),
                        counted(findings.tables(), "table")));
        lines.add("%s in base tables, and %s on their way there"
                .formatted(counted(findings.baseRows(), "row"), number(findings.unpublishedRows())));
        if (!findings.sound() || findings.changed()) {
            return String.join("\n", lines);
        }
        lines.add("unused, which is no fault: %s in the trash, %s, %s"
                .formatted(
                        number(findings.trash().size()),
                        counted(findings.orphans().size(), "orphan"),
                        counted(findings.strays().size(), "stray")));
        if (!findings.givenUp().isEmpty()) {
            lines.add(counted(findings.givenUp().size(), "object")
                    + " that no table uses since a loss was accepted, and that may hold the last copy of rows");
        }
        return String.join("\n", lines);
    }
}
