package dev.magpie.server.sim;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The metadata store: one truth, of which each node has a view that lags. */
final class Metadata {
  private static final long SESSION_MS = 5000;

  final Spell down;

  /** No log can change hands, and all else works. */
  final Spell refusesClaims;

  /** Views lag by seconds, and calls take effect late, or without saying so. */
  final Spell flaky;

  /** The node that leads the voters, if it is one of the simulated. */
  @Nullable Host leader;

  private final Scheduler scheduler;
  private final SortedMap<String, Member> members = new TreeMap<>();
  private final Set<String> present = new HashSet<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();
  private final SortedMap<String, Client> clients = new TreeMap<>();
  private Guidance guidance = Guidance.NONE;
  private ClusterView truth = new ClusterView(members, present, owners, guidance);
  private boolean takesDrains = true;
  private long version;
  private long claims;

  /** How often the owner of a group has asked whether it still is one. Each time costs a vote. */
  int proofs;

  private int claimsOnTheirWay;

  Metadata(Scheduler scheduler) {
    this.scheduler = scheduler;
    down = new Spell(scheduler);
    refusesClaims = new Spell(scheduler);
    flaky = new Spell(scheduler);
    scheduler.every(200, () -> List.copyOf(clients.values()).forEach(Client::heartbeat));
  }

  ClusterView truth() {
    return truth;
  }

  /** How often any log has changed hands. */
  long claims() {
    return claims;
  }

  boolean hasClaimsOnTheirWay() {
    return claimsOnTheirWay > 0;
  }

  boolean isReachableFrom(Host host) {
    return !down.isOn() && !host.noDirectory.isOn();
  }

  Directory join(Life life) {
    Client client = new Client(life);
    clients.put(life.host.id, client);
    members.put(life.host.id, life.host.member);
    present.add(life.host.id);
    changed();
    client.see(truth, version);
    return client;
  }

  Guidance amend(UnaryOperator<Guidance> change) {
    Guidance next = change.apply(guidance);
    guidance = takesDrains || next.drains().isEmpty() ? next : guidance;
    changed();
    return guidance;
  }

  void remove(Host host) {
    members.remove(host.id);
    present.remove(host.id);
    changed();
  }

  /** Cancels all drains, also those that are still on their way, and makes the weights even. */
  void endGuidance() {
    takesDrains = false;
    amend(
        old ->
            new Guidance(
                old.drainsBegun(),
                new TreeMap<>(),
                new TreeMap<>(),
                List.of(),
                new TreeMap<>(),
                old.spanAttributes()));
  }

  private void changed() {
    truth = new ClusterView(members, present, owners, guidance);
    version++;
    clients.values().forEach(Client::refreshSoon);
  }

  boolean losesReply() {
    return flaky.isOn() && scheduler.chance(0.3);
  }

  <T> CompletableFuture<T> call(Life life, boolean replyLost, Supplier<T> action) {
    if (!isReachableFrom(life.host)) {
      return CompletableFuture.failedFuture(new Outage("metadata"));
    }
    CompletableFuture<T> outcome = new CompletableFuture<>();
    if (replyLost) {
      life.later(delayMs(), () -> outcome.completeExceptionally(new Outage("metadata")));
    }
    scheduler.after(
        delayMs(),
        () -> {
          T value = action.get();
          if (!replyLost) {
            life.later(delayMs(), () -> outcome.complete(value));
          }
        });
    return outcome;
  }

  long delayMs() {
    return flaky.isOn() ? scheduler.upTo(2000) : scheduler.between(1, 8);
  }

  private final class Client implements Directory {
    private final Life life;
    private ClusterView view = truth;
    private long viewVersion;
    private long heardMs = scheduler.nowMs();

    Client(Life life) {
      this.life = life;
    }

    void heartbeat() {
      boolean heard = life.isAlive() && !life.host.paused.isOn() && isReachableFrom(life.host);
      if (heard || down.isOn()) {
        heardMs = scheduler.nowMs();
      }
      String id = life.host.id;
      boolean expired = scheduler.nowMs() - heardMs > SESSION_MS;
      if (heard ? present.add(id) : expired && present.remove(id)) {
        changed();
      } else if (heard && viewVersion < version) {
        refreshSoon();
      }
    }

    void refreshSoon() {
      ClusterView news = truth;
      long newsVersion = version;
      if (isReachableFrom(life.host)) {
        life.later(delayMs() + life.host.newsLagMs, () -> see(news, newsVersion));
      }
    }

    void see(ClusterView news, long newsVersion) {
      if (newsVersion > viewVersion) {
        view = news;
        viewVersion = newsVersion;
      }
    }

    @Override
    public ClusterView view() {
      return view;
    }

    @Override
    public CompletableFuture<Boolean> claim(String log, long epoch) {
      if (refusesClaims.isOn()) {
        return CompletableFuture.failedFuture(new Outage("metadata"));
      }
      boolean replyLost = losesReply();
      claimsOnTheirWay += isReachableFrom(life.host) ? 1 : 0;
      return call(
              life,
              replyLost,
              () -> {
                claimsOnTheirWay--;
                if (truth.epochOf(log) != epoch) {
                  return false;
                }
                if (replyLost) {
                  scheduler.reach(Rare.CLAIM_FAILED_YET_WON);
                }
                scheduler.note(life.host + " claims " + log + " at epoch " + (epoch + 1));
                owners.put(log, new Ownership(life.host.id, epoch + 1));
                claims++;
                changed();
                return true;
              })
          .thenCompose(this::asLateAsNews)
          .thenApply(
              won -> {
                if (won) {
                  see(truth, version);
                }
                return won;
              });
    }

    private CompletableFuture<Boolean> asLateAsNews(boolean won) {
      CompletableFuture<Boolean> heard = new CompletableFuture<>();
      if (life.host.newsLagMs == 0) {
        heard.complete(won);
      } else {
        life.later(life.host.newsLagMs, () -> heard.complete(won));
      }
      return heard;
    }

    @Override
    public CompletableFuture<Boolean> isCurrent(String log, long epoch) {
      proofs += log.equals(Context.RESULTS_LOG) ? 0 : 1;
      return call(life, losesReply(), () -> truth.epochOf(log) == epoch);
    }

    @Override
    public CompletableFuture<Boolean> isReplaced() {
      return completedFuture(life.host.replaced);
    }

    @Override
    public CompletableFuture<Void> announce(Availability availability, @Nullable Integer mostLogs) {
      Supplier<Boolean> write =
          () -> {
            // A session's writes never land after those of the node's next session.
            Member self = members.get(life.host.id);
            if (equals(clients.get(life.host.id)) && self != null && !self.leaving()) {
              members.put(self.id(), self.with(availability, mostLogs));
              changed();
            }
            return true;
          };
      return call(life, losesReply(), write).thenAccept(written -> see(truth, version));
    }

    @Override
    public CompletableFuture<Guidance> amend(UnaryOperator<Guidance> change) {
      // In a future, so that a refusal reaches the caller and not the scheduler.
      return call(life, losesReply(), () -> completedFuture(change).thenApply(Metadata.this::amend))
          .thenCompose(outcome -> outcome);
    }

    @Override
    public CompletableFuture<Void> expel(String node) {
      throw new UnsupportedOperationException("hosts stay for the whole run");
    }
  }
}
