package dev.candor.server.transport;

import io.netty.channel.EventLoop;

/** The parts of one node's transport that its connections share. Confined to the mesh thread. */
record MeshContext(
    MeshSettings settings,
    EventLoop loop,
    MachineDriver driver,
    MeshMetrics metrics,
    SessionTable sessions,
    SendBuffer.Group sendBuffers,
    PeerVerifier verifier,
    ClusterAdmission admission,
    ErrorLog errorLog) {
  static MeshContext create(MeshSettings settings, EventLoop loop, MachineDriver driver) {
    MeshMetrics metrics = new MeshMetrics();
    return new MeshContext(
        settings,
        loop,
        driver,
        metrics,
        new SessionTable(),
        new SendBuffer.Group(driver),
        new PeerVerifier(settings),
        new ClusterAdmission(settings),
        new ErrorLog(settings.self().name(), metrics));
  }

  boolean isSecured() {
    return settings.credentials() != null;
  }
}
