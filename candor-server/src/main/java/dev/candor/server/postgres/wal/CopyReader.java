package dev.candor.server.postgres.wal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/** The lines of a COPY, read as they are needed or ahead into a temporary file. */
public final class CopyReader implements Closeable {
  /** Runs when the server has sent the last line. */
  public interface EndListener {
    void onEnd() throws SQLException;
  }

  /** Measures the file system of the spool. */
  public interface FreeSpace {
    long queryBytes() throws IOException;
  }

  private static final long CHECK_INTERVAL_BYTES = 1 << 20;

  private final CopyOut copy;
  private final EndListener endListener;
  private @Nullable TransactionSpool spool;

  public CopyReader(CopyOut copy, EndListener endListener) {
    this.copy = copy;
    this.endListener = endListener;
  }

  /** Reads the whole COPY. Fails once the file exceeds the free space, which the store shares. */
  public void spoolLines(Path directory, FreeSpace freeSpace) throws SQLException, IOException {
    long nextCheckBytes = 0;
    long byteCount = 0;
    var lines = new TransactionSpool(directory);
    spool = lines;
    for (byte[] line = readFromServer(); line != null; line = readFromServer()) {
      byteCount += 2 * Integer.BYTES + line.length;
      if (byteCount >= nextCheckBytes) {
        nextCheckBytes = byteCount + CHECK_INTERVAL_BYTES;
        if (byteCount > freeSpace.queryBytes()) {
          throw new IOException("their " + byteCount + " bytes exceed the remaining free space");
        }
      }
      lines.appendMessage(0, ByteBuffer.wrap(line));
    }
  }

  /** Returns null at the end. */
  public byte @Nullable [] readLine() throws SQLException, IOException {
    if (spool == null) {
      return readFromServer();
    }
    ByteBuffer message = spool.readMessage();
    if (message == null) {
      return null;
    }
    byte[] line = new byte[message.remaining()];
    message.get(line);
    return line;
  }

  @Override
  public void close() throws IOException {
    if (spool != null) {
      spool.close();
    }
  }

  private byte @Nullable [] readFromServer() throws SQLException {
    byte[] line = copy.readFromCopy();
    if (line == null) {
      endListener.onEnd();
    }
    return line;
  }
}
