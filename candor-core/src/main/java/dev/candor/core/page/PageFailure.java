package dev.candor.core.page;

/** Why a page could not be rendered. */
public enum PageFailure {
  UPSTREAM_UNREACHABLE("the application server refused the connection or closed it early"),
  UPSTREAM_TIMEOUT("the application server did not answer within pages.response_timeout"),
  UPSTREAM_MALFORMED(
      "the application server's response is not valid HTTP/1.1, or its head is too large"),
  MALFORMED_INPUTS(
      "the application server's Candor-Inputs is not that of a snapshot of this cluster"),
  UPSTREAM_OVERLOADED(
      "pages.max_requests is reached and its queue is full or too slow, or the limit on waiting page reads is reached"),
  STALE_RENDER(
      "each render was outdated; the application must forward Candor-After to its snapshot read");

  private final String description;

  PageFailure(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
