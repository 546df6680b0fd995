package dev.magpie.server.contracts.runtime;

import com.google.common.reflect.TypeToken;

/** Reads the type argument of a {@link Peers.Request}, once for each class of request. */
final class ReplyTypes extends ClassValue<Class<?>> {
  static final ReplyTypes OF = new ReplyTypes();

  @Override
  protected Class<?> computeValue(Class<?> request) {
    return TypeToken.of(request)
        .resolveType(Peers.Request.class.getTypeParameters()[0])
        .getRawType();
  }
}
