package dev.magpie.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.QueryAnswer;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventQueryTest extends ServedApi {
  private static final String PATH = "/v1/query?from=1&to=1";

  @Test
  void aQueryIsCancelledWhenItsCallerLeaves() throws Exception {
    CompletableFuture<QueryAnswer> answer = new CompletableFuture<>();
    CompletableFuture<EventFilter> asked = new CompletableFuture<>();
    backend.queries =
        filter -> {
          asked.complete(filter);
          return answer;
        };
    EventFilter filter = new EventFilter("r", "a&b +é", "s", false, 7L);
    Socket caller = connectAndSay(rawGet(PATH + filter.toParameters()));
    assertThat(asked.get()).isEqualTo(filter);

    caller.close();

    await(answer::isCompletedExceptionally);
  }

  @ParameterizedTest
  @CsvSource({
    "failed,1",
    "min_latency_us,-1",
    "min_latency_us,3ms",
    "merchant,''",
    "region,a&region=b"
  })
  void aBadFilterIsRefusedByName(String field, String value) throws Exception {
    for (String path : List.of(PATH, "/v1/replay?from=1&to=1")) {
      assertThat(problem(400, get(path + "&" + field + "=" + value)).path("field").asText())
          .isEqualTo(field);
    }
  }
}
