package dev.candor.bench.summary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Encodes and merges maps of histograms. */
final class Histograms {
  private Histograms() {}

  static <K> Map<K, byte[]> encodeAll(Map<K, Histogram> histograms) {
    Map<K, byte[]> encoded = new HashMap<>();
    histograms.forEach(
        (key, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          byte[] bytes = new byte[histogram.encodeIntoCompressedByteBuffer(buffer)];
          buffer.get(0, bytes);
          encoded.put(key, bytes);
        });
    return encoded;
  }

  /** Adds each of {@code encoded} to the histogram that {@code getTarget} returns for its key. */
  static <K> void mergeAll(Map<K, byte[]> encoded, Function<K, Histogram> getTarget)
      throws IOException {
    for (var entry : encoded.entrySet()) {
      try {
        getTarget
            .apply(entry.getKey())
            .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(entry.getValue()), 0));
      } catch (DataFormatException e) {
        throw new IOException("the histogram of " + entry.getKey() + " is corrupt", e);
      }
    }
  }
}
