package dev.magpie.cli;

import picocli.CommandLine.Command;

@Command(
    name = "torture",
    description = "Records a cluster under load and faults, and judges the record.",
    subcommands = {TortureRecordCommand.class, TortureCheckCommand.class})
final class TortureCommand {}
