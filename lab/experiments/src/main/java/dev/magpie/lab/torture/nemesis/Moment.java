package dev.magpie.lab.torture.nemesis;

/** An exact moment in a node's work: the entry to a method, perhaps from a certain class. */
enum Moment {
  UNACKNOWLEDGED("between durable and acknowledged", "pipeline.shard.Inbox", "answered", ""),
  BEFORE_SEAL("just before a seal", "pipeline.shard.GroupState", "sealBelow", ""),
  AFTER_SEAL("once a seal is durable", "pipeline.shard.SealedParts", "sealBelow", ""),
  NODE_FOLD("in a node's fold", "pipeline.shard.WindowPart", "fold", "pipeline.fold.NodeFold"),
  ROOT_FOLD(
      "in the root's fold", "pipeline.shard.WindowPart", "root", "pipeline.publish.Publisher"),
  UNSHOWN(
      "between storing a result and showing it",
      "pipeline.publish.ResultFeed",
      "learn",
      "pipeline.publish.Publisher"),
  TAKEOVER("in a takeover", "engine.storage.fleet.Recovery", "endAt", "");

  private static final String SERVER = "dev.magpie.server.";

  final String text;
  final String type;
  final String method;
  final String caller;

  Moment(String text, String type, String method, String caller) {
    this.text = text;
    this.type = SERVER + type;
    this.method = method;
    this.caller = caller.isEmpty() ? "" : SERVER + caller;
  }

  boolean isThePublishers() {
    return caller.endsWith("Publisher");
  }
}
