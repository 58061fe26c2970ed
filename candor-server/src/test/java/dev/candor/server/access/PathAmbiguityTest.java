package dev.candor.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.candor.server.config.ConfigLoader;
import dev.candor.server.http.ProblemException;
import dev.candor.server.http.Requests;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One route decides a request, whichever reading of its path a server applies. */
class PathAmbiguityTest {
  private static final String COLLECTION_ROUTES =
      """
      {path: '/files/{user}', access: public, collection: true},
      {path: '/files/{user}/*', access: public},
      {path: '/files/{user}/private/*', access: jwt},
      {path: '/carts/{user}', access: jwt, collection: true},
      {path: '/carts/{user}/*', access: jwt},
      {path: '/notes/*', access: public},
      {path: /**, access: jwt, APP}
      """;

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /static/..%2Faccount | {path: /static/**, PUBLIC, cache_with_cookies: true}, {path: /**, PUBLIC}
          /static/..;/account  | {path: /static/**, PUBLIC, consistency: ttl}, {path: /**, PUBLIC}
          /%73tatic/a          | {path: /static/**, PUBLIC, cache_with_cookies: true}, {path: /**, PUBLIC}
          /Account             | {path: /account, PUBLIC}, {path: /**, PUBLIC, cache_with_cookies: true}
          /account/            | {path: /account, PUBLIC}, {path: /**, PUBLIC, consistency: ttl}
          /account/            | {path: /account, PUBLIC}, {path: /**, PUBLIC, cors_origins: ['http://a.test']}
          /app/account         | {path: /account, access: public, upstream: 'http://localhost:1/app'}, {path: /**, PUBLIC, cache_with_cookies: true}
          /static/..%2Freports | {path: /static/**, PUBLIC}, {path: /**, access: public}
          /static/..%2Freports | {path: /static/**, PUBLIC}, {path: /**, access: public, upstream: 'http://localhost:2'}
          /static/..%2Freports | {path: /reports, access: public}, {path: /static/**, PUBLIC}, {path: /**, access: jwt, APP}
          /accounts//alice     | {path: '/accounts/{id}', access: jwt, APP}, {path: /**, PUBLIC, cors_origins: ['http://a.test']}
          /Accounts/alice      | {path: '/accounts/{id}', access: jwt, APP}, {path: /**, access: jwt, APP, cors_origins: ['http://a.test']}
          """)
  void refusesAPageWithAReadingOnAnotherRoute(String path, String routes) throws IOException {
    assertThat(getPageVerdict(routes, path)).isEqualTo("400 ambiguous_path");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /images/sig/https%3A%2F%2Fa.test%2Fb;c | {path: /images/**, PUBLIC, cache_with_cookies: true}, {path: /**, access: jwt, APP}
          /packages/%40scope%2Fname | {path: /packages/*, PUBLIC, response_timeout: 5s}, {path: /**, PUBLIC}
          /%7Ealice/a               | {path: /~alice/**, PUBLIC}
          /Static/a                 | {path: /static/**, PUBLIC, cache_with_cookies: true}, {path: /**, PUBLIC}
          /Prices/a                 | {path: /prices/**, access: public}, {path: /**, PUBLIC, consistency: ttl}
          /index.html               | {path: /site/**, PUBLIC}, {path: /**, access: public, upstream: 'http://localhost:2/site', consistency: ttl}
          """)
  void servesAPageWhoseReadingsAgree(String path, String routes) throws IOException {
    assertThat(getPageVerdict(routes, path)).isEqualTo("allowed");
  }

  @ParameterizedTest
  @CsvSource({
    "/files/alice/private%2Fsalary, 400 ambiguous_path",
    "/carts/alice/..%2Fbob%2Fapples, 400 ambiguous_path",
    "/carts/alice/..%2Falice%2Fapples, allowed",
    "/carts/alice/BTC%2FUSD, allowed",
    "/files/alice/a%2Fb;c, allowed",
    "/notes/..%2Fcarts%2Fbob%2Fapples, allowed"
  })
  void refusesToStoreAMemberWithAReadingForOtherReaders(String key, String expectedVerdict)
      throws IOException {
    assertThat(getVerdict(COLLECTION_ROUTES, access -> access.checkNewValue(key)))
        .isEqualTo(expectedVerdict);
  }

  @ParameterizedTest
  @CsvSource({
    "/files/alice/private%2Fsalary, allowed",
    "/carts/alice/..%2F..%2Ffiles%2Fbob%2Fa, 401 missing_token",
    "/notes/..%2Fcarts%2Fbob%2Fapples, 401 missing_token"
  })
  void storedMemberHasTheReadersThatItsCollectionAssumes(String key, String expectedVerdict)
      throws IOException {
    assertThat(
            getVerdict(
                COLLECTION_ROUTES, access -> access.checkRead(key, new DefaultHttpHeaders())))
        .isEqualTo(expectedVerdict);
  }

  private String getPageVerdict(String routes, String rawPath) throws IOException {
    return getVerdict(
        routes, access -> access.checkPath(Requests.parseUrlPath(rawPath), rawPath, null));
  }

  private String getVerdict(String routes, Consumer<AccessControl> check) throws IOException {
    Path keysFile = Files.writeString(directory.resolve("jwks.json"), "{\"keys\": []}");
    String yaml =
        "{access: {jwt: {jwks_file: '%s', issuer: login, audience: candor}}, routes: [%s]}"
            .formatted(
                keysFile,
                routes
                    .replace("PUBLIC", "access: public, APP")
                    .replace("APP", "upstream: 'http://localhost:1'"));
    try (AccessControl access = AccessControl.create(ConfigLoader.parse(yaml))) {
      check.accept(access);
      return "allowed";
    } catch (ProblemException e) {
      return e.getProblem().status().code() + " " + e.getProblem().cause();
    }
  }
}
