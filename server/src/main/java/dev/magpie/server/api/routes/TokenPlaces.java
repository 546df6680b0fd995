package dev.magpie.server.api.routes;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Budget;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps one token from taking all places in a queue that knows nothing of tokens. Thread-safe. */
final class TokenPlaces {
  private record Place(String token, Object question) {}

  private final Budget places;
  private final String what;
  private final Multiset<Place> askers = HashMultiset.create();

  TokenPlaces(int places, String what) {
    this.places = new Budget(places);
    this.what = what;
  }

  /** Holds a place until the answer is there. Equal questions share one. */
  <T> CompletableFuture<T> ask(String token, Object question, Supplier<CompletableFuture<T>> work) {
    if (token.equals(BatchLabel.NO_TOKEN)) {
      return work.get();
    }
    Place place = new Place(token, question);
    enter(place);
    try {
      CompletableFuture<T> answer = work.get();
      answer.whenComplete((value, failure) -> leave(place));
      return answer;
    } catch (RuntimeException refused) {
      leave(place);
      throw refused;
    }
  }

  private synchronized void enter(Place place) {
    if (!askers.contains(place) && !places.tryTake(place.token, 1)) {
      throw Refusal.overloaded("this node is busy with other " + what + " of this token");
    }
    askers.add(place);
  }

  private synchronized void leave(Place place) {
    if (askers.remove(place, 1) == 1) {
      places.giveBack(place.token, 1);
    }
  }
}
