package dev.magpie.server.api.port;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import dev.magpie.server.api.Quota;
import dev.magpie.server.api.Quota.Caller;
import java.util.Optional;

/**
 * The room for large requests that arrive without credit. When it is short, the newest unfinished
 * request of the heaviest caller gives way to a lighter caller's. Thread-safe.
 */
final class ArrivingRequests {
  /** What one request takes. */
  final class Charge {
    private final Caller payer;
    private final Runnable dropBytes;
    private int bytes;
    private volatile boolean displaced;

    private Charge(Caller payer, Runnable dropBytes) {
      this.payer = payer;
      this.dropBytes = dropBytes;
    }

    boolean tryRaiseTo(int total) {
      synchronized (ArrivingRequests.this) {
        while (!displaced) {
          if (budget.tryGrow(payer, bytes, total - bytes)) {
            bytes = total;
            return true;
          }
          Optional<Charge> heavier =
              budget
                  .heavierThan(payer, total - bytes)
                  .map(caller -> Iterables.getLast(unfinished.get(caller), null))
                  .filter(this::mayDisplace);
          if (heavier.isEmpty()) {
            break;
          }
          heavier.get().displace();
        }
        return false;
      }
    }

    /** A caller's only request stays, or a few large ones could keep ending each other. */
    private boolean mayDisplace(Charge other) {
      return budget.heldBy(other.payer) > other.bytes;
    }

    private void displace() {
      displaced = true;
      end();
      dropBytes.run();
    }

    boolean isDisplaced() {
      return displaced;
    }

    /** Others have its bytes from now on, so to displace it would free nothing. */
    void finish() {
      synchronized (ArrivingRequests.this) {
        unfinished.remove(payer, this);
      }
    }

    void end() {
      synchronized (ArrivingRequests.this) {
        finish();
        budget.giveBack(payer, bytes);
        bytes = 0;
      }
    }
  }

  private final Quota budget;
  // Oldest first.
  private final ListMultimap<Caller, Charge> unfinished = ArrayListMultimap.create();

  ArrivingRequests(long bytes) {
    budget = Quota.perHost(bytes, 7);
  }

  /** If the request is displaced, {@code dropBytes} runs on any thread. */
  synchronized Charge begin(Caller payer, Runnable dropBytes) {
    Charge charge = new Charge(payer, dropBytes);
    unfinished.put(payer, charge);
    return charge;
  }
}
