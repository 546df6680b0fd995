package dev.magpie.server.group.entry;

import dev.magpie.protocol.NameList;

/** A list against which the senders of one audience may encode their batches. */
public record LiveList(String audience, NameList list) {}
