package dev.candor.cli.cluster;

import dev.candor.cli.support.CommandException;
import dev.candor.cli.support.Failures;
import dev.candor.server.transport.LinkRule;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the requests of {@link ClusterControl}. It listens on loopback, and requires a token
 * from a file that only the cluster's owner can read. A Unix socket would limit the directory's
 * path to 100 bytes.
 */
public final class ControlServer implements AutoCloseable {
  static final String FILE_NAME = "control";
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlServer.class);
  private static final int REQUEST_TIMEOUT_MILLIS = 10_000;

  private final String token = UUID.randomUUID().toString();
  private final ServerSocket listener =
      new ServerSocket(0, 0, InetAddress.ofLiteral(PortReservation.HOST));
  private final Path file;
  private final Supervisor supervisor;
  private final @Nullable LinkFaults links;
  private final @Nullable OriginReplacer replacer;
  private final Runnable changeListener;

  ControlServer(
      Path dataDirectory,
      Supervisor supervisor,
      @Nullable LinkFaults links,
      @Nullable OriginReplacer replacer,
      Runnable changeListener)
      throws IOException {
    this.supervisor = supervisor;
    this.links = links;
    this.replacer = replacer;
    this.changeListener = changeListener;
    file = dataDirectory.resolve(FILE_NAME);
    ClusterCredentials.writeSecret(file, listener.getLocalPort() + "\n" + token + "\n");
    Thread.ofPlatform().daemon().name("control").start(this::acceptConnections);
  }

  /** Starts a server that controls processes, but not links. */
  public static ControlServer start(Path dataDirectory, Supervisor supervisor) throws IOException {
    return new ControlServer(dataDirectory, supervisor, null, null, () -> {});
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
    listener.close();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        Thread.ofPlatform().daemon().start(() -> serveConnection(socket));
      } catch (IOException e) {
        LOGGER.debug("Cannot accept a control connection", e);
      }
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      socket.setSoTimeout(REQUEST_TIMEOUT_MILLIS);
      DataInputStream input = new DataInputStream(socket.getInputStream());
      if (!MessageDigest.isEqual(
          input.readUTF().getBytes(StandardCharsets.UTF_8),
          token.getBytes(StandardCharsets.UTF_8))) {
        return;
      }
      String[] arguments = new String[input.readUnsignedByte()];
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = input.readUTF();
      }
      String error = "";
      try {
        executeRequest(arguments);
      } catch (IOException | RuntimeException e) {
        error = Failures.describe(e);
      }
      changeListener.run();
      new DataOutputStream(socket.getOutputStream()).writeUTF(error);
    } catch (IOException e) {
      LOGGER.debug("A control connection failed", e);
    }
  }

  private void executeRequest(String[] arguments) throws IOException {
    switch (arguments[0]) {
      case "kill" -> supervisor.killNode(arguments[1]);
      case "stop" -> supervisor.stopNode(arguments[1]);
      case "kill-hosted" -> supervisor.endHostedNode(arguments[1], false);
      case "stop-hosted" -> supervisor.endHostedNode(arguments[1], true);
      case "start" -> supervisor.startNode(arguments[1]);
      case "pause" -> supervisor.pauseNode(arguments[1]);
      case "resume" -> supervisor.resumeNode(arguments[1]);
      case "replace" -> {
        if (replacer == null) {
          throw new CommandException("origins can be replaced only under 'candor cluster up'");
        }
        replacer.replaceOrigin(arguments[1]);
      }
      default -> changeLinks(arguments);
    }
  }

  private void changeLinks(String[] arguments) {
    if (links == null) {
      throw new CommandException("link faults exist only under 'candor cluster up'");
    }
    switch (arguments[0]) {
      case "partition" -> links.partitionRegion(arguments[1]);
      case "heal" -> links.healLinks();
      case "link" ->
          links.shapeLink(
              arguments[1],
              arguments[2],
              new LinkRule(
                  Boolean.parseBoolean(arguments[3]),
                  Duration.ofNanos(Long.parseLong(arguments[4])),
                  Long.parseLong(arguments[5]),
                  Double.parseDouble(arguments[6])));
      default -> throw new CommandException("unknown request '" + arguments[0] + "'");
    }
    supervisor.reloadLinks();
  }
}
