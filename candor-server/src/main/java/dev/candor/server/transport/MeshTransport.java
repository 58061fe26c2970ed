package dev.candor.server.transport;

import dev.candor.core.MessageCodec;
import dev.candor.core.broadcast.BroadcastMessage;
import dev.candor.core.cache.HeapPool;
import dev.candor.core.edge.EdgeStream;
import dev.candor.core.lease.LeaseClock;
import dev.candor.core.loop.LoopMessage;
import dev.candor.core.membership.Member;
import dev.candor.core.membership.MemberKey;
import dev.candor.core.membership.Membership;
import dev.candor.core.node.Address;
import dev.candor.core.node.Network;
import dev.candor.core.node.Role;
import dev.candor.core.node.StateMachine;
import dev.candor.core.node.Topology;
import dev.candor.core.wire.Lane;
import dev.candor.core.wire.Message;
import dev.candor.core.wire.WireWriter;
import dev.candor.server.output.FatalErrors;
import dev.candor.server.security.Credentials;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Connects one {@link StateMachine} to the mesh. One event loop, the mesh thread, owns the sockets
 * and runs the state machine, unless {@link #splitThreads} moves that to a thread of its own.
 * Several nodes may share a loop.
 *
 * <p>The {@link Network} methods must be called on the mesh thread. {@link #start} and {@link
 * #close} must be called on another.
 */
public final class MeshTransport implements Network, Executor, AutoCloseable {
  private static final long CLOSE_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_RETAINED_WRITER_BYTES = 256 << 10;

  private final EventLoop loop;
  private final LeaseClock clock;
  private final MeshContext mesh;
  private final LinkTable links;
  private final DatagramEndpoint datagrams;
  private final List<Channel> boundChannels = new CopyOnWriteArrayList<>();
  private final List<LoopEndpoint> loopEndpoints = new CopyOnWriteArrayList<>();
  private WireWriter writer = new WireWriter();

  /** The message in {@link #writer}, which a fan-out therefore encodes only once. */
  private @Nullable Message encodedMessage;

  private @Nullable Future<?> maintenance;
  private @Nullable WorkerThread worker;
  private boolean isClosed;

  public MeshTransport(MeshSettings settings, EventLoop loop, LeaseClock clock) {
    this.loop = loop;
    this.clock = clock;
    mesh = MeshContext.create(settings, loop, new MachineDriver(loop, clock, this::flush));
    datagrams = new DatagramEndpoint(loop, mesh.sessions(), mesh.driver(), mesh.metrics());
    links = new LinkTable(mesh, datagrams);
  }

  /**
   * Leaves only the connections and {@code stream} on the event loop. {@code controlLoop} becomes
   * the mesh thread, which runs the state machine and all tasks. Must precede {@link #start}.
   */
  public void splitThreads(EdgeStream stream, EventLoop controlLoop, HeapPool memory) {
    worker = new WorkerThread(controlLoop, stream, this, mesh, clock, memory);
  }

  /**
   * Gives {@code httpLoop} the flows of the next loop index. Call it between {@link #splitThreads}
   * and {@link #start}.
   */
  public LoopEndpoint attachLoop(EventLoop httpLoop) {
    loopEndpoints.add(new LoopEndpoint(httpLoop, mesh, this, clock));
    return loopEndpoints.getLast();
  }

  /**
   * Binds the TCP and UDP sockets and starts driving {@code machine}.
   *
   * @throws IOException if the port is taken, or if peers would refuse this node's identity
   */
  public void start(StateMachine machine) throws IOException {
    MeshSettings settings = mesh.settings();
    Credentials credentials = settings.credentials();
    mesh.verifier()
        .verifyPeer(settings.self(), credentials == null ? null : credentials.getIdentity());
    if (credentials != null && settings.self().role() == Role.ORIGIN) {
      credentials.requireHost(settings.self().address().host());
    }
    ChannelFuture socket =
        Sockets.bindDatagramSocket(loop, settings.bindAddress(), false, datagrams);
    awaitBind("UDP", socket);

    if (worker != null) {
      Stream<DatagramEndpoint> loopDatagrams =
          loopEndpoints.stream()
              .limit(LoopMessage.MAX_LOOP_COUNT)
              .map(endpoint -> endpoint.datagrams);
      boundChannels.addAll(
          datagrams.shareWith(Stream.concat(Stream.of(worker.datagrams), loopDatagrams).toList()));
    }
    ChannelFuture listener =
        Sockets.bindListener(loop, settings.bindAddress(), links::acceptConnection);
    awaitBind("TCP", listener);
    loop.execute(
        () -> {
          listener.channel().config().setAutoRead(true);
          maintenance =
              loop.scheduleWithFixedDelay(
                  links::onSweep, 0, Sweeps.INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
          mesh.driver().start(worker == null ? machine : worker.createDispatcher(machine));
        });
  }

  /**
   * Exchanges datagrams with the members of {@code membership} without handshakes, and announces
   * the keys for that in it. Must precede {@link #start}.
   */
  public void deriveSessions(Membership membership) {
    membership.setKey(
        deriveSessions(membership::findMember, key -> execute(() -> membership.setKey(key))));
  }

  /** Returns the first public key. {@code announcer} gets the later ones. */
  MemberKey deriveSessions(
      Function<Address, @Nullable Member> members, Consumer<MemberKey> announcer) {
    var derived = new DerivedSessions(mesh, links::getLink, members, announcer);
    links.derivedSessions = derived;
    datagrams.derivedSessions = derived;
    return derived.getPublicKey();
  }

  /** Thread-safe. */
  public Topology getTopology() {
    return mesh.settings().topology();
  }

  public ClusterAdmission getAdmission() {
    return mesh.admission();
  }

  public void registerMetrics(PrometheusRegistry registry) {
    mesh.metrics().register(registry);
  }

  @Override
  public void send(Address destination, Message message) {
    if (worker != null && worker.loop.inEventLoop()) {
      worker.sendMessage(destination, message);
      return;
    }
    if (isClosed) {
      return;
    }
    encodeMessage(message);
    if (writer.size() > Lane.MAX_MESSAGE_BYTES) {
      mesh.errorLog()
          .reportError(
              MeshError.LIMIT_EXCEEDED,
              destination,
              "%s of %d bytes exceeds the limit of %d"
                  .formatted(message.getClass().getName(), writer.size(), Lane.MAX_MESSAGE_BYTES));
      return;
    }
    Link link = links.getLink(destination);
    Lane lane =
        message.lane() == Lane.DATAGRAM && writer.size() > Lane.MAX_DATAGRAM_BYTES
            ? Lane.LIVE
            : message.lane();
    DatagramSession session =
        lane == Lane.DATAGRAM ? mesh.sessions().findSendSession(destination, message) : null;
    if (session == null
        && lane == Lane.DATAGRAM
        && links.derivedSessions != null
        && MemberKey.mayCarry(message)
        && links.derivedSessions.tryInitiate(link, () -> send(destination, message))) {
      return;
    }
    int flowIndex =
        worker != null || EdgeStream.isStreamMessage(message)
            ? DatagramFlow.STREAM
            : DatagramFlow.WORKER;
    if (session != null && session.isRenewalDue) {
      links.ensureConnection(link, lane);
    }
    if (session != null && datagrams.checkBlocked(session.getFlow(flowIndex))) {
      Connection fallback = links.ensureConnection(link, Lane.LIVE);
      if (fallback.isWritable()) {
        fallback.sendMessage(writer, Lane.LIVE, message);
        return;
      }
    }
    if (session != null) {
      datagrams.sendMessage(session.getFlow(flowIndex), writer, message);
      return;
    }
    Connection connection =
        lane == Lane.DATAGRAM
            ? links.ensureSessionConnection(link)
            : links.ensureConnection(link, lane);
    if (message instanceof BroadcastMessage.Subscribe) {
      connection.markUrgent();
    }
    if (lane != Lane.DATAGRAM || connection.isWritable()) {
      connection.sendMessage(writer, lane, message);
    } else {
      mesh.metrics().countError(MeshError.DROPPED_DATAGRAM);
    }
  }

  @Override
  public boolean isWritable(Address destination, Lane lane) {
    return (worker != null && worker.loop.inEventLoop())
        ? worker.getLinkView(destination).isWritable(lane)
        : links.isWritable(destination, lane);
  }

  @Override
  public boolean isRefusing(Address destination) {
    return (worker != null && worker.loop.inEventLoop())
        ? worker.getLinkView(destination).isRefusing
        : links.getLink(destination).isRefusing();
  }

  @Override
  public boolean isBusy(Address destination) {
    return (worker != null && worker.loop.inEventLoop())
        ? worker.getLinkView(destination).isBusy
        : links.getLink(destination).isBusy();
  }

  @Override
  public boolean isAcknowledging(Address destination) {
    return (worker != null && worker.loop.inEventLoop())
        ? worker.getLinkView(destination).checkAcknowledging()
        : links.getLink(destination).isAcknowledging(Lane.FILL);
  }

  /** Runs {@code task} on the mesh thread. A poll and a flush follow its batch. Thread-safe. */
  @Override
  public void execute(Runnable task) {
    MachineDriver driver = getMachineDriver();
    (worker == null ? loop : worker.loop).execute(() -> driver.runTask(task));
  }

  /** Causes a poll on the mesh thread, unless that has stopped. Thread-safe. */
  public void requestPoll() {
    executeUnlessClosed(this, () -> {});
  }

  /** As {@link #requestPoll}, for the stream after {@link #splitThreads}. */
  public void requestStreamPoll() {
    executeUnlessClosed(loop, mesh.driver()::requestPoll);
  }

  private static void executeUnlessClosed(Executor executor, Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      // The node is closed, and so is its client port.
    }
  }

  /** Runs {@code task} like {@link #execute}, passing it the current time. Thread-safe. */
  public <T> CompletableFuture<T> submit(LongFunction<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.apply(clock.readNanos());
          } catch (Error e) {
            throw FatalErrors.reportError(e);
          }
        },
        this);
  }

  /** A thread of this node. {@code batchCounter} rises while it makes progress. */
  public record MeshThread(Executor executor, LongSupplier batchCounter) {}

  /** Lists the thread of the connections and, after {@link #splitThreads}, the other one. */
  public List<MeshThread> listThreads() {
    var socketThread = new MeshThread(loop, mesh.driver()::getBatchCount);
    return worker == null
        ? List.of(socketThread)
        : List.of(socketThread, new MeshThread(worker.loop, worker.driver::getBatchCount));
  }

  /** Flushes what earlier tasks have sent, and closes the sockets. The event loop keeps running. */
  @Override
  public void close() {
    loopEndpoints.forEach(LoopEndpoint::stopMachine);
    if (worker != null) {
      worker.stopMachine();
    }
    closeSockets();
    // The HTTP loops outlive the node, and its successor needs the port.
    boundChannels.forEach(
        channel -> channel.closeFuture().awaitUninterruptibly(CLOSE_TIMEOUT_MILLIS));
  }

  private MachineDriver getMachineDriver() {
    return worker == null ? mesh.driver() : worker.driver;
  }

  private void closeSockets() {
    if (loop.isShuttingDown()) {
      return;
    }
    var _ =
        loop.submit(
                () -> {
                  mesh.driver().stop();
                  isClosed = true;
                  if (maintenance != null) {
                    maintenance.cancel(false);
                  }
                  for (Channel channel : boundChannels) {
                    var _ = channel.close();
                  }
                  links.closeConnections();
                })
            .awaitUninterruptibly();
  }

  private void encodeMessage(Message message) {
    if (!message.equals(encodedMessage)) {
      encodedMessage = null;
      writer.clear();
      MessageCodec.encode(message, writer);
      encodedMessage = message;
    }
  }

  private void flush() {
    datagrams.flush();
    mesh.sendBuffers().flush();
    encodedMessage = null;
    if (writer.getBuffer().length > MAX_RETAINED_WRITER_BYTES) {
      writer = new WireWriter();
    }
    if (worker != null) {
      worker.applyDeltas();
    }
  }

  private void awaitBind(String protocol, ChannelFuture bind) throws IOException {
    if (!bind.awaitUninterruptibly().isSuccess()) {
      close();
      InetSocketAddress address = mesh.settings().bindAddress();
      throw new IOException(
          "cannot bind the mesh's %s socket to %s: %s"
              .formatted(
                  protocol, NetUtil.toSocketAddressString(address), bind.cause().getMessage()),
          bind.cause());
    }
    boundChannels.add(bind.channel());
  }
}
