package dev.magpie.lab.torture.history;

/** What a record is judged against. */
public enum Promise {
  NONE_LOST("Every acknowledged event is in the replay, in its receipt's window"),
  NOTHING_ELSE("No event is saved twice, and none that was refused or never sent"),
  SAME_RECEIPT("A retry through any node gets the same receipt"),
  RESULTS_HOLD("Each result counts its shards once, and its bounds hold"),
  MARKED("A window that lacks events is cut short, and a whole one only after a fault"),
  NEVER_CHANGES("A result is the same bytes from every node, for ever"),
  IN_ORDER("Results appear in order, and are never taken back"),
  RESUMES("Saving and publishing go on, or resume by themselves");

  private final String text;

  Promise(String text) {
    this.text = text;
  }

  public String text() {
    return text;
  }
}
