package dev.candor.core.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeerQueriesTest {
  private final PageRegion region = new PageRegion();
  private final EdgePages pages = region.edges.get(PageRegion.OWNER);

  @Test
  void queryThatTimedOutDuringTheOwnersPauseIsGrantedNoRender() {
    sendQuery(1, 0);
    sendQuery(2, 0);
    assertThat(takeGrantedIds()).containsExactly(1L);

    long resumeNanos = TimeUnit.SECONDS.toNanos(6);
    pages.poll(resumeNanos);
    sendQuery(3, resumeNanos);

    assertThat(takeGrantedIds()).containsExactly(3L);
  }

  @Test
  void pageThatAnEarlierRunOfTheOwnerGrantedIsNotStored() {
    sendQuery(1, 0);
    var page = PageRegion.createResponse(PageRegion.createRequest(), 200, 2_000);
    pages.onMessage(
        region.peers.getLast(),
        new PageMessage.Outcome(1, false, page, TimeUnit.HOURS.toNanos(1)),
        0);
    sendQuery(2, 0);

    assertThat(takeGrantedIds()).containsExactly(1L, 2L);
  }

  private void sendQuery(long id, long nowNanos) {
    var request = new PageRequest("/page", List.of());
    pages.onMessage(
        region.peers.getLast(),
        new PageMessage.Query(id, request, SealedTicks.NONE, nowNanos),
        nowNanos);
    pages.poll(nowNanos);
  }

  private List<Long> takeGrantedIds() {
    return region
        .network
        .takeMessages(envelope -> envelope.message() instanceof PageMessage.Grant)
        .stream()
        .map(envelope -> ((PageMessage) envelope.message()).id())
        .toList();
  }
}
