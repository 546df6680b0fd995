package dev.magpie.server.history.rollup;

import dev.magpie.server.Context;

/**
 * The three logs of a lane of views. Each range has a fixed index in one of them, as if the lane's
 * first window were the cluster's first.
 */
enum ViewShelf {
  WINDOWS(Context.VIEWS_LOG),
  BLOCKS(Context.VIEW_BLOCKS_LOG),
  PERIODS(Context.VIEW_HISTORY_LOG);

  private final String log;

  ViewShelf(String log) {
    this.log = log;
  }

  String logIn(ViewLane lane) {
    return lane == ViewLane.PROMPT ? log : Context.declaredLogOf(log);
  }

  static ViewShelf of(FixedRange range) {
    return range instanceof Block block ? (block.level() == 0 ? WINDOWS : BLOCKS) : PERIODS;
  }

  LoggedRange at(Hours hours, long index) {
    return switch (this) {
      case WINDOWS -> new Block(index, 0);
      case BLOCKS -> Block.at(index);
      case PERIODS -> Period.at(hours, index);
    };
  }
}
