package dev.magpie.server.sim;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.failover.takeover.FailoverController.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Counts wrong takeovers, and times right ones, among sixteen simulated machines that each stall
 * once a second. Compile it against the server's tests. Its arguments are the format, the median
 * stall in ms, and the seed.
 */
public class RoughMachines {
  private static final int MACHINES = 16;
  private static final double SIGMA = 0.6;

  public static void main(String[] arguments) {
    int format = Integer.parseInt(arguments[0]);
    double medianMs = Double.parseDouble(arguments[1]);
    int seed = Integer.parseInt(arguments[2]);
    Layout layout = new Layout(10_000, 104, 104, 104);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 20_000);
    Plan plan = new Plan(MACHINES, MACHINES, settings, 600_000).withAMachineEach();
    Seeds.silenceNodes();
    Simulation world = new Simulation(new Scheduler(seed, line -> {}), plan);
    Scheduler clock = world.scheduler;
    world.hosts.forEach(host -> host.format = format);
    world.hosts.forEach(world::start);
    world.readers.asksForReplays = false;
    world.calls.mute();
    clock.runFor(15_000);

    Random random = new Random(seed);
    double[] usualMs = new double[MACHINES];
    for (int i = 0; i < MACHINES; i++) {
      usualMs[i] = medianMs * Math.exp(SIGMA * random.nextGaussian());
    }
    int wrong = 0;
    long wronglyTaken = 0;
    List<Long> noticedMs = new ArrayList<>();
    for (int second = 0; second < 200; second++) {
      if (second % 5 == 0) {
        usualMs[random.nextInt(MACHINES)] = medianMs * Math.exp(SIGMA * random.nextGaussian());
      }
      int factor = clock.timeOfDayMs() % 10_000 < 1000 ? 2 : 1;
      for (Host host : world.hosts) {
        long ms = (long) (usualMs[host.index] * factor * Math.exp(SIGMA * random.nextGaussian()));
        clock.after(
            random.nextInt(1000),
            () -> {
              if (!host.paused.isOn()) {
                host.paused.lastFor(ms);
              }
            });
      }
      Host victim = world.hosts.get(5 + random.nextInt(MACHINES - 5));
      if (second % 20 == 15 && world.logsServedBy(victim) > 0) {
        long beganMs = clock.nowMs();
        List<String> logs =
            Context.logsOf(layout).stream().filter(log -> world.ownerOf(log) == victim).toList();
        victim.paused.lastFor(4000);
        while (logs.stream().anyMatch(log -> world.ownerOf(log) == victim)
            && clock.nowMs() - beganMs < 4000) {
          clock.runFor(10);
        }
        noticedMs.add(clock.nowMs() - beganMs);
        clock.runFor(1000 - (clock.nowMs() - beganMs) % 1000);
      } else {
        long before = takeovers(world);
        clock.runFor(1000);
        // Until then the standbys know nothing of the stalls.
        if (second >= 12 && takeovers(world) > before) {
          wrong++;
          wronglyTaken += takeovers(world) - before;
        }
      }
    }
    System.out.printf("wrong %d logs %d notice %s%n", wrong, wronglyTaken, noticedMs);
    System.exit(0);
  }

  private static long takeovers(Simulation world) {
    return world.hosts.stream()
        .filter(host -> host.core() != null && host.core().failover() != null)
        .mapToLong(host -> host.core().failover().takeovers(Cause.FAILURE))
        .sum();
  }
}
