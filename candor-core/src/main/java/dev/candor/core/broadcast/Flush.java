package dev.candor.core.broadcast;

import dev.candor.core.delta.DeltaFrame;
import dev.candor.core.delta.DeltaRow;
import dev.candor.core.delta.FrameFilter;
import dev.candor.core.repair.FrameLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames of one flush. Their rows are listed only if a subscriber needs a part of them. */
final class Flush {
  final List<DeltaFrame> frames;

  /** Whether a row is {@linkplain FrameLog#isBulk bulk}, and so is sent only on request. */
  final boolean hasBulkRow;

  private @Nullable List<DeltaRow> rows;
  private @Nullable FrameFilter frameFilter;
  private List<DeltaFrame> filteredFrames = List.of();

  Flush(List<DeltaFrame> frames, boolean hasBulkRow) {
    this.frames = frames;
    this.hasBulkRow = hasBulkRow;
  }

  /** Returns one instance for all subscribers that get {@code pushedFrames}. */
  FrameFilter getFrameFilter(List<DeltaFrame> pushedFrames, int shardCount) {
    if (frameFilter == null || !pushedFrames.equals(filteredFrames)) {
      frameFilter = new FrameFilter(pushedFrames, shardCount);
      filteredFrames = pushedFrames;
    }
    return frameFilter;
  }

  List<DeltaRow> getRows() {
    if (rows == null) {
      rows = new ArrayList<>();
      for (DeltaFrame frame : frames) {
        rows.addAll(frame.listRows());
      }
    }
    return rows;
  }
}
