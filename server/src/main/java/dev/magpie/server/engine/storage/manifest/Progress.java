package dev.magpie.server.engine.storage.manifest;

/**
 * How far a storage node has got with an open ledger, as it records with its marks. It is what
 * tells two disks that have gone back from two that were sent nothing more.
 *
 * @param entries it has synced all below this id
 * @param stopped it had stopped taking appends by then, so it has acknowledged no later one
 * @param lost a later run has found some of them missing from the disk
 */
public record Progress(long entries, boolean stopped, boolean lost) {
  public static final Progress NONE = new Progress(0, false, false);

  /** It cannot have acknowledged this entry. */
  public long limit() {
    return stopped ? entries : Long.MAX_VALUE;
  }
}
