package dev.magpie.server.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * What a group makes of a batch of spans.
 *
 * @param batch the spans that are to be saved now, or null if nothing is
 * @param rejection if some spans will never be saved, the answer to give once the others are
 */
public record NewSpans(@Nullable Batch batch, @Nullable Refusal rejection) {}
