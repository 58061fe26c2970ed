package dev.candor.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.candor.cli.Candor;
import dev.candor.cli.cluster.PortReservation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tukaani.xz.XZInputStream;

/**
 * A PostgreSQL server in a temporary directory. Its programs come from a Maven dependency, or from
 * the directory in the property {@code postgres.bin}. PostgreSQL refuses to run as root, so root
 * runs it as {@code nobody}.
 */
final class PostgresServer implements AutoCloseable {
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final int NOBODY_ID = 65_534;
  private static final Set<PostgresServer> OPEN_SERVERS = ConcurrentHashMap.newKeySet();
  private static Path rootDirectory;

  private final Path directory;
  private final PortReservation ports = PortReservation.reserve(1);
  private final int port;
  private Process process;
  private Process pooler;

  /** Initializes and starts a server. Each setting is a line of postgresql.conf. */
  PostgresServer(String... settings) throws IOException {
    this(0, settings);
  }

  /** Listens on {@code requestedPort}, or on any free port if that is 0. */
  PostgresServer(int requestedPort, String... settings) throws IOException {
    this(null, requestedPort, List.of(settings));
  }

  private PostgresServer(PostgresServer stoppedPrimary, int requestedPort, List<String> settings)
      throws IOException {
    directory = Files.createTempDirectory(getRootDirectory(), "server");
    if (IS_ROOT) {
      Files.setAttribute(directory, "unix:uid", NOBODY_ID);
    }
    if (stoppedPrimary != null) {
      runCommand(
          List.of(
              "cp",
              "-a",
              stoppedPrimary.getDataDirectory().toString(),
              getDataDirectory().toString()));
      Files.setOwner(
          Files.writeString(getDataDirectory().resolve("standby.signal"), ""),
          Files.getOwner(directory));
    } else {
      runCommand(
          createCommand(
              "initdb",
              "--username=postgres",
              "--auth=trust",
              "--encoding=UTF8",
              "--no-locale",
              "--no-sync"));
    }
    port = requestedPort == 0 ? ports.getMeshPort(0) : requestedPort;
    Files.writeString(
        getDataDirectory().resolve("postgresql.conf"),
        """
        listen_addresses = '127.0.0.1'
        port = %d
        unix_socket_directories = ''
        dynamic_shared_memory_type = mmap
        shared_buffers = 32MB
        wal_level = logical
        %s
        """
            .formatted(port, String.join("\n", settings)));
    OPEN_SERVERS.add(this);
    startServer();
  }

  /** Starts a streaming standby named {@code standby}. This server restarts. */
  PostgresServer createStandby(String... settings) throws IOException {
    runCommand(createCommand("pg_ctl", "--mode=fast", "stop"));
    var standby =
        new PostgresServer(
            this,
            0,
            List.of(
                "primary_conninfo = 'host=127.0.0.1 port="
                    + port
                    + " user=postgres application_name=standby'",
                String.join("\n", settings)));
    startServer();
    await("the standby's connection")
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                "streaming"
                    .equals(
                        new TestDatabase(standby, "postgres")
                            .queryText("SELECT status FROM pg_stat_wal_receiver")));
    return standby;
  }

  /** Starts PgBouncer with one server connection in transaction mode, and returns its port. */
  int startPooler(String program) throws IOException {
    int poolerPort = ports.getMeshPort(0) + 1;
    Path config =
        Files.writeString(
            directory.resolve("pgbouncer.ini"),
            """
            [databases]
            * = host=127.0.0.1 port=%d user=postgres
            [pgbouncer]
            listen_addr = 127.0.0.1
            listen_port = %d
            unix_socket_dir =
            auth_type = any
            pool_mode = transaction
            default_pool_size = 1
            ignore_startup_parameters = extra_float_digits
            %s
            """
                .formatted(port, poolerPort, IS_ROOT ? "user = nobody" : ""));
    pooler =
        new ProcessBuilder(program, config.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("pgbouncer.log").toFile())
            .start();
    return poolerPort;
  }

  int getPort() {
    return port;
  }

  Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the directory in which the server looks for compiled locales. */
  Path getLocaleDirectory() {
    return directory;
  }

  TestDatabase createDatabase(String name) throws SQLException {
    new TestDatabase(this, "postgres").execute("CREATE DATABASE " + name);
    return new TestDatabase(this, name);
  }

  /** Returns once the server accepts connections. */
  void startServer() {
    Path log = directory.resolve("server.log");
    await("PostgreSQL, whose log is " + log)
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(
            () -> {
              // A start fails while a killed process is still attached to the shared memory.
              if (process == null || !process.isAlive()) {
                var builder = new ProcessBuilder(createCommand("postgres"));
                builder.environment().put("LOCPATH", getLocaleDirectory().toString());
                process =
                    builder
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                        .start();
              }
              new TestDatabase(this, "postgres").execute("SHOW port");
              return true;
            });
  }

  /** Sends SIGKILL to every process of the server. */
  void killServer() {
    if (process.isAlive()) {
      sendSignal("STOP");
      sendSignal("KILL");
      process.onExit().join();
    }
  }

  void sendSignal(String signal) {
    String pids =
        Stream.concat(Stream.of(process.toHandle()), process.descendants())
            .map(handle -> Long.toString(handle.pid()))
            .collect(Collectors.joining(" "));
    // The exit code is nonzero if a backend has ended meanwhile.
    Candor.run(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pids));
  }

  /** Copies the files of the stopped server, including its slots. */
  void createBackup() {
    runCommand(
        List.of("cp", "-a", getDataDirectory().toString(), directory.resolve("backup").toString()));
  }

  void restoreBackup() throws IOException {
    deleteTree(getDataDirectory());
    Files.move(directory.resolve("backup"), getDataDirectory());
  }

  @Override
  public void close() {
    OPEN_SERVERS.remove(this);
    if (pooler != null) {
      pooler.destroyForcibly().onExit().join();
    }
    if (process.isAlive()) {
      // Unlike SIGKILL, an immediate shutdown releases the shared memory.
      sendSignal("CONT");
      runCommand(createCommand("pg_ctl", "--mode=immediate", "stop"));
    }
    deleteTree(directory);
    ports.close();
  }

  private List<String> createCommand(String program, String... arguments) {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
    }
    command.add(getProgramDirectory() + "/" + program);
    command.addAll(List.of("-D", getDataDirectory().toString()));
    command.addAll(List.of(arguments));
    return command;
  }

  static String getProgramDirectory() {
    try {
      return System.getProperty("postgres.bin", getRootDirectory() + "/bin");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static synchronized Path getRootDirectory() throws IOException {
    if (rootDirectory == null) {
      Path root = Files.createTempDirectory("candor-postgres");
      Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    OPEN_SERVERS.forEach(PostgresServer::close);
                    deleteTree(root);
                  }));
      String resource =
          "/postgres-%s-%s.txz"
              .formatted(
                  System.getProperty("os.name").equals("Linux") ? "linux" : "darwin",
                  System.getProperty("os.arch").equals("aarch64") ? "arm_64" : "x86_64");
      Path archive = root.resolve("postgres.tar");
      try (InputStream input =
          new XZInputStream(PostgresServer.class.getResourceAsStream(resource))) {
        Files.copy(input, archive);
      }
      runCommand(List.of("tar", "-xf", archive.toString(), "-C", root.toString()));
      rootDirectory = root;
    }
    return rootDirectory;
  }

  private static void deleteTree(Path path) {
    runCommand(List.of("rm", "-rf", path.toString()));
  }

  private static void runCommand(List<String> command) {
    Candor.Result result = Candor.run(new ProcessBuilder(command));
    assertThat(result.exitCode()).as("%s: %s", command, result).isZero();
  }
}
