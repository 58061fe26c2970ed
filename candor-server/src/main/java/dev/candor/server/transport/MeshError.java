package dev.candor.server.transport;

/** The {@code reason} label of {@code candor_mesh_errors_total}. */
enum MeshError {
  /** A datagram was corrupt, forged or replayed. */
  INVALID_DATAGRAM,
  /** A datagram named a session that this run does not have. */
  UNKNOWN_SESSION,
  /** The UDP socket was full or reported an error. */
  DROPPED_DATAGRAM,
  /** A frame was corrupt, oversized or out of sequence. */
  INVALID_FRAME,
  /** A TLS handshake or a hello was refused, by either side. */
  REFUSED_PEER,
  /** Two running nodes advertise one address. */
  DUPLICATE_ADDRESS,
  /** A dial failed, or a connection broke or timed out. */
  BROKEN_CONNECTION,
  /** A host name did not resolve, or no longer resolves to the address in use. */
  UNKNOWN_HOST,
  /** A message, a send buffer or the number of connections exceeded its limit. */
  LIMIT_EXCEEDED
}
