package dev.magpie.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.options.UrlOption;
import dev.magpie.cli.terminal.Activity;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace-voter",
    description = {
      "Gives a voter's seat to another node that is up, and waits until that has caught up.",
      "The old voter may be up or down. No node needs a restart, and the command can be run again."
    },
    footer = {"  magpie replace-voter n1 n4"})
@SuppressWarnings("NullAway.Init")
public final class ReplaceVoterCommand implements Callable<Integer> {
  private record Reply(List<String> voters) {}

  @Mixin private JsonOption json;
  @Mixin private UrlOption url;

  @Parameters(index = "0", paramLabel = "OLD", description = "The voter's id.")
  private String leaver;

  @Parameters(index = "1", paramLabel = "NEW", description = "The id of the node that is to vote.")
  private String heir;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path =
        "/v1/voters/"
            + URLEncoder.encode(leaver, UTF_8)
            + "?node="
            + URLEncoder.encode(heir, UTF_8);
    Reply reply;
    try (Activity activity = new Activity("Waiting for " + heir + " to catch up")) {
      reply = Json.read(url.discover().read(api -> api.send("PUT", path, null)), Reply.class);
    }
    json.print(reply, "The voters are now " + String.join(", ", reply.voters()));
    return 0;
  }
}
