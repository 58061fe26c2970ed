package dev.candor.cli.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.function.UnaryOperator;

/** Forwards loopback connections to one port, and can edit and delay what their clients send. */
final class DelayingProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final UnaryOperator<String> editor;
  private volatile Duration delay = Duration.ZERO;

  /** {@code editor} maps each read from a client, with one character for each byte. */
  DelayingProxy(int serverPort, UnaryOperator<String> editor) throws IOException {
    this.editor = editor;
    Thread.startVirtualThread(() -> acceptConnections(serverPort));
  }

  int getPort() {
    return listener.getLocalPort();
  }

  void setDelay(Duration delay) {
    this.delay = delay;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> forwardBytes(client, server, true));
        Thread.startVirtualThread(() -> forwardBytes(server, client, false));
      }
    } catch (IOException _) {
      // The listener or the server has closed.
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean isFromClient) {
    byte[] buffer = new byte[64 << 10];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        String text = new String(buffer, 0, count, StandardCharsets.ISO_8859_1);
        if (isFromClient) {
          Thread.sleep(delay);
          text = editor.apply(text);
        }
        target.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
      }
    } catch (IOException | InterruptedException _) {
      // Closing both sockets passes the failure on.
    }
  }
}
