package dev.candor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.core.node.Role;
import dev.candor.server.security.CertificateAuthority;
import dev.candor.server.security.Credentials;
import dev.candor.server.security.HttpsCertificate;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One HTTP/2 stream must not harm the others of its connection. */
@Timeout(60)
class Http2StreamsTest {
  private static final int END_STREAM = Http2Flags.END_STREAM;
  private static final int IMAGE_BYTES = 100_000;
  private static final int HIT_BYTES = 20_000;

  private record Frame(int type, int flags, int streamId, int length) {}

  @AutoClose private final TestServers servers = new TestServers();
  @AutoClose private HttpsCertificate certificate;
  @AutoClose private Credentials credentials;
  @AutoClose private SSLSocket socket;
  private final AtomicInteger directHitCount = new AtomicInteger();
  private HttpServer server;
  private DataInputStream input;

  @BeforeEach
  void connectClient(@TempDir Path directory) throws IOException {
    CertificateAuthority.openOrCreate(directory)
        .issue("origin", Role.ORIGIN, List.of("127.0.0.1"), Duration.ofDays(1), directory);
    certificate =
        HttpsCertificate.load(directory.resolve("origin.crt"), directory.resolve("origin.key"));
    credentials =
        Credentials.load(
            directory.resolve("origin.crt"),
            directory.resolve("origin.key"),
            directory.resolve("ca.crt"));
    TestHandler handler = new TestHandler();
    server =
        servers.startServer(
            new HttpOptions(
                1, 64 << 20, Duration.ofSeconds(2), Duration.ofMinutes(1), certificate::newHandler),
            new HttpHandler() {
              @Override
              public void handle(HttpExchange exchange) {
                switch (exchange.getPath()) {
                  case "/image" ->
                      exchange.respond(TestHandler.createText("x".repeat(IMAGE_BYTES)));
                  case "/hit" -> exchange.respond(TestHandler.createText("x".repeat(HIT_BYTES)));
                  default -> handler.handle(exchange);
                }
              }

              @Override
              public void respondDirectly(DirectRequest request, DirectResponse response) {
                if (request.getPath().equals("/hit")) {
                  directHitCount.incrementAndGet();
                  response
                      .append(DirectResponse.encodeFragment("HTTP/1.1 200 OK\r\n"))
                      .finish(new byte[HIT_BYTES]);
                }
              }
            });
    socket =
        (SSLSocket)
            credentials
                .getClientContext()
                .getSocketFactory()
                .createSocket("127.0.0.1", server.getAddress().getPort());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    socket.setSoTimeout(10_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
    socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
    setStreamWindow(IMAGE_BYTES);
  }

  @Test
  void downloadsThatShareASlowLinkOutlastTheClientTimeout() throws Exception {
    int imageCount = 60;
    for (int index = 0; index < imageCount; index++) {
      sendHead(1 + 2 * index, "GET", "/image");
    }
    for (int byteCount = 0; byteCount < imageCount * IMAGE_BYTES; ) {
      int length = readFrame(Http2FrameTypes.DATA).length();
      if (length > 0) {
        byteCount += length;
        Thread.sleep(Duration.ofNanos(750L * length));
        extendConnectionWindow(length);
      }
    }
  }

  @Test
  void cancelledReadsLeaveAnUploadAlone() throws IOException {
    sendHead(1, "POST", "/echo");
    for (int streamId = 3; streamId < 600; streamId += 2) {
      sendHead(streamId, "GET", "/held");
      sendFrame(
          Http2FrameTypes.RST_STREAM,
          0,
          streamId,
          ByteBuffer.allocate(4).putInt((int) Http2Error.CANCEL.code()).array());
    }
    sendFrame(Http2FrameTypes.DATA, END_STREAM, 1, new byte[7]);
    assertThat(readFrame(Http2FrameTypes.DATA))
        .isEqualTo(new Frame(Http2FrameTypes.DATA, END_STREAM, 1, 7));
  }

  @Test
  void unreadUploadLeavesTheConnectionWindowOpen() throws IOException {
    readFrame(Http2FrameTypes.WINDOW_UPDATE);
    sendHead(1, "POST", "/held");
    for (int index = 0; index < 5; index++) {
      sendFrame(Http2FrameTypes.DATA, 0, 1, new byte[Http2CodecUtil.DEFAULT_WINDOW_SIZE / 5]);
    }
    sendHead(3, "POST", "/echo");
    sendFrame(Http2FrameTypes.DATA, END_STREAM, 3, new byte[7]);
    assertThat(readFrame(Http2FrameTypes.DATA))
        .isEqualTo(new Frame(Http2FrameTypes.DATA, END_STREAM, 3, 7));
  }

  @Test
  void directHitsFreeTheirStreamsBesideAnUpload() throws IOException {
    int hitCount = 2 * HttpOptions.MAX_STREAMS_PER_CONNECTION;
    extendConnectionWindow(1 << 30);
    sendHead(1, "POST", "/echo");
    for (int index = 0; index < hitCount; index++) {
      sendHead(3 + 2 * index, "GET", "/hit");
      readBodyBytes(HIT_BYTES);
    }
    assertThat(directHitCount).hasValue(hitCount);
    sendFrame(Http2FrameTypes.DATA, END_STREAM, 1, new byte[7]);
    assertThat(readFrame(Http2FrameTypes.DATA))
        .isEqualTo(new Frame(Http2FrameTypes.DATA, END_STREAM, 1, 7));
  }

  @Test
  void directHitsStayWithinTheConnectionWindow() throws IOException {
    int hitCount = 10;
    int windowBytes = hitCount * HIT_BYTES - 7;
    extendConnectionWindow(windowBytes - Http2CodecUtil.DEFAULT_WINDOW_SIZE);
    for (int index = 0; index < hitCount; index++) {
      sendHead(1 + 2 * index, "GET", "/hit");
    }
    readBodyBytes(windowBytes);
    assertThat(directHitCount).hasValueBetween(1, hitCount - 1);
    extendConnectionWindow(7);
    readBodyBytes(7);
  }

  @Test
  void hitStaysWithinItsStreamWindow() throws IOException {
    extendConnectionWindow(1 << 30);
    setStreamWindow(7);
    sendHead(1, "GET", "/hit");
    assertThat(readFrame(Http2FrameTypes.DATA)).isEqualTo(new Frame(Http2FrameTypes.DATA, 0, 1, 7));
  }

  /** The resets of the stalled streams cannot be sent either, so those streams stay open. */
  @Test
  void clientThatStopsReadingLosesItsConnection() throws Exception {
    extendConnectionWindow(1 << 30);
    for (int index = 0; index < HttpOptions.MAX_STREAMS_PER_CONNECTION; index++) {
      sendHead(1 + 2 * index, "GET", "/image");
    }
    readFrame(Http2FrameTypes.DATA);
    while (server.getConnectionCount() > 0) {
      Thread.sleep(50);
    }
  }

  /** Fails if a frame ends after {@code expectedCount} bytes. */
  private void readBodyBytes(int expectedCount) throws IOException {
    int byteCount = 0;
    while (byteCount < expectedCount) {
      byteCount += readFrame(Http2FrameTypes.DATA).length();
    }
    assertThat(byteCount).isEqualTo(expectedCount);
  }

  private void extendConnectionWindow(int byteCount) throws IOException {
    sendFrame(
        Http2FrameTypes.WINDOW_UPDATE, 0, 0, ByteBuffer.allocate(4).putInt(byteCount).array());
  }

  private void setStreamWindow(int byteCount) throws IOException {
    sendFrame(
        Http2FrameTypes.SETTINGS,
        0,
        0,
        ByteBuffer.allocate(6)
            .putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
            .putInt(byteCount)
            .array());
  }

  private void sendHead(int streamId, String method, String path) throws IOException {
    // HPACK: literal :method, :path and :authority, and the indexed :scheme https.
    String block =
        "\2" + (char) method.length() + method + "\4" + (char) path.length() + path + "\1\1a\207";
    sendFrame(
        Http2FrameTypes.HEADERS,
        Http2Flags.END_HEADERS | (method.equals("GET") ? END_STREAM : 0),
        streamId,
        block.getBytes(StandardCharsets.ISO_8859_1));
  }

  private void sendFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length)
                .putInt((payload.length << 8) | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload)
                .array());
  }

  /** Returns the next frame of {@code type}, and fails at a reset or a GOAWAY. */
  private Frame readFrame(int type) throws IOException {
    while (true) {
      int lengthAndType = input.readInt();
      Frame frame =
          new Frame(
              lengthAndType & 0xFF, input.readUnsignedByte(), input.readInt(), lengthAndType >>> 8);
      input.skipNBytes(frame.length());
      assertThat((byte) frame.type())
          .as("%s", frame)
          .isNotIn(Http2FrameTypes.RST_STREAM, Http2FrameTypes.GO_AWAY);
      if (frame.type() == type) {
        return frame;
      }
    }
  }
}
