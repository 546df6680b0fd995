package dev.magpie.lab.torture.nemesis;

/** An exact moment in a node's work: the entry to a method, perhaps from a certain class. */
enum Moment {
  UNACKNOWLEDGED("between durable and acknowledged", "shard.Inbox", "answered", ""),
  BEFORE_SEAL("just before a seal", "shard.GroupState", "sealBelow", ""),
  AFTER_SEAL("once a seal is durable", "shard.SealedParts", "sealBelow", ""),
  NODE_FOLD("in a node's fold", "shard.WindowPart", "fold", "fold.NodeFold"),
  ROOT_FOLD("in the root's fold", "shard.WindowPart", "root", "publish.Publisher"),
  UNSHOWN(
      "between storing a result and showing it",
      "publish.ResultFeed",
      "learn",
      "publish.Publisher"),
  TAKEOVER("in a takeover", "storage.fleet.Recovery", "endAt", "");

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
