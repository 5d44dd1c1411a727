package io.tidewater.cli.table;

import io.tidewater.cli.command.Group;
import java.util.List;
import picocli.CommandLine.Command;

/** Groups the commands about tables. */
@Command(
        name = "table",
        header = "Create, list, describe, change and drop tables.",
        footer = {"tidewater table list", "tidewater table describe web.clicks"})
public final class TableCommand implements Group {
    @Override
    public List<Class<?>> members() {
        return List.of(
                CreateCommand.class,
                ListCommand.class,
                DescribeCommand.class,
                ColumnCommand.Add.class,
                ColumnCommand.Widen.class,
                AllowNullCommand.class,
                RenameColumnCommand.class,
                DropColumnCommand.class,
                AllowReplaceCommand.class,
                GainColumnsCommand.class,
                PublishEveryMergeCommand.class,
                LayoutCommand.Partition.class,
                LayoutCommand.Sort.class,
                RetentionCommand.class,
                KeepDeletesCommand.class,
                DropCommand.class,
                GiveUpFileCommand.class,
                LocationsCommand.class);
    }
}
