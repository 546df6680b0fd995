package dev.magpie.lab.torture.nemesis;

/** An exact moment in a node's work: the entry to a method, perhaps from a certain class. */
enum Moment {
  UNACKNOWLEDGED("between durable and acknowledged", "group.owner.Inbox", "answered", ""),
  BEFORE_SEAL("just before a seal", "group.state.GroupState", "sealBelow", ""),
  AFTER_SEAL("once a seal is durable", "group.state.SealedParts", "sealBelow", ""),
  NODE_FOLD("in a node's fold", "group.window.WindowPart", "fold", "result.fold.NodeFold"),
  ROOT_FOLD("in the root's fold", "group.window.WindowPart", "root", "result.publish.Publisher"),
  UNSHOWN(
      "between storing a result and showing it",
      "result.publish.ResultFeed",
      "learn",
      "result.publish.Publisher"),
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
