package dev.candor.server.output;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.File;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/**
 * A pipe or socket on standard output or error, in non-blocking mode. The JVM writes thread dumps
 * and crash reports there while all threads are stopped, and now drops what the reader does not
 * take. Writes to this stream still wait for the reader. The constants are those of Linux.
 */
final class NonBlockingDescriptor extends OutputStream {
  private static final int S_IFMT = 0xF000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFSOCK = 0xC000;
  private static final int O_WRONLY = 1;
  private static final int O_NONBLOCK = 0x800;
  private static final int F_SETFL = 4;
  private static final int SIGPIPE = 13;
  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final short POLLOUT = 4;
  private static final int POLL_REQUEST_BYTES = 8;

  private final int number;
  private final MethodHandle write =
      LibC.findFunction(
          "write",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG),
          Linker.Option.captureCallState("errno"));
  private final MethodHandle poll =
      LibC.findFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private NonBlockingDescriptor(int number) {
    this.number = number;
  }

  /**
   * Returns a stream to {@code descriptor}, whose number is {@code number}. A file needs no reader,
   * and a terminal would drop most of a thread dump, so both stay as they are.
   */
  static OutputStream open(FileDescriptor descriptor, int number) {
    Path path = Path.of("/proc/self/fd/" + number);
    int type = readType(path);
    if (type != S_IFIFO && type != S_IFSOCK) {
      return new FileOutputStream(descriptor);
    }
    // Other processes may share the flags of the inherited description, but not of a reopened one.
    try (Arena arena = Arena.ofConfined()) {
      int reopened =
          (int)
              LibC.callFunction(
                  LibC.findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT)),
                  arena.allocateFrom(path.toString()),
                  O_WRONLY | O_NONBLOCK);
      if (reopened >= 0) {
        callWithIntegers("dup2", reopened, number);
        callWithIntegers("close", reopened);
      } else {
        // A socket cannot be reopened, and neither can another user's pipe.
        callWithIntegers("fcntl", number, F_SETFL, O_NONBLOCK);
      }
    }
    interruptLogThread();
    return new NonBlockingDescriptor(number);
  }

  /**
   * The JVM's log thread may have blocked before this, and a thread dump or crash waits for it. The
   * JVM ignores SIGPIPE, which restarts that write in the new mode.
   */
  private static void interruptLogThread() {
    for (File task : Objects.requireNonNull(new File("/proc/self/task").listFiles())) {
      try {
        if (Files.readString(task.toPath().resolve("comm")).startsWith("AsyncLog")) {
          callWithIntegers("kill", Integer.parseInt(task.getName()), SIGPIPE);
        }
      } catch (IOException _) {
        // That thread has ended.
      }
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment unwritten = arena.allocate(length);
      MemorySegment.copy(bytes, offset, unwritten, JAVA_BYTE, 0, length);
      while (unwritten.byteSize() > 0) {
        long byteCount =
            (long) LibC.callFunction(write, errno, number, unwritten, unwritten.byteSize());
        if (byteCount >= 0) {
          unwritten = unwritten.asSlice(byteCount);
        } else if (errno.get(JAVA_INT, 0) == EAGAIN || errno.get(JAVA_INT, 0) == EINTR) {
          waitUntilWritable(arena);
        } else {
          throw new IOException(
              "a write to descriptor " + number + " failed with errno " + errno.get(JAVA_INT, 0));
        }
      }
    }
  }

  private void waitUntilWritable(Arena arena) {
    MemorySegment request = arena.allocate(POLL_REQUEST_BYTES, Integer.BYTES);
    request.set(JAVA_INT, 0, number);
    request.set(JAVA_SHORT, Integer.BYTES, POLLOUT);
    var _ = LibC.callFunction(poll, request, 1L, -1);
  }

  private static void callWithIntegers(String name, Object... arguments) {
    MemoryLayout[] layouts = new MemoryLayout[arguments.length];
    Arrays.fill(layouts, JAVA_INT);
    var _ =
        LibC.callFunction(
            LibC.findFunction(name, FunctionDescriptor.of(JAVA_INT, layouts)), arguments);
  }

  /** Returns 0 on a system without {@code /proc}. */
  private static int readType(Path path) {
    try {
      return (int) Files.getAttribute(path, "unix:mode") & S_IFMT;
    } catch (IOException _) {
      return 0;
    }
  }
}
