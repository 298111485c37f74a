package io.keyflow.api.builtin;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.api.OutputTag;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.graph.InputOrigins;
import io.keyflow.api.graph.StageContext;
import io.keyflow.api.time.LatePolicy;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Applies the late policy of a window or join stage to the events of one input. */
final class LateEvents {
  private final LatePolicy policy;
  private final long allowedLatenessMillis;
  private @Nullable InputOrigins origins;
  private @Nullable OutputTag<Object> tag;

  LateEvents(LatePolicy policy, Duration retention) {
    this.policy = policy;
    allowedLatenessMillis = policy == LatePolicy.PROCESS ? MILLISECONDS.convert(retention) : 0;
  }

  @SuppressWarnings("unchecked") // The tag has the type of the input's events.
  void connectInput(InputOrigins origins, @Nullable OutputTag<?> tag) {
    this.tag = (OutputTag<Object>) tag;
    this.origins = origins;
  }

  long getAllowedLatenessMillis() {
    return allowedLatenessMillis;
  }

  /**
   * Writes the current event to the side output, or drops or rejects it.
   *
   * @param effect completes the sentence "Late event: timestamp T ..."
   */
  void refuseEvent(Object event, KeyedContext<?> context, String effect) {
    var stageContext = (StageContext<?>) context;
    if (tag != null) {
      context.output(tag, event);
    } else if (policy != LatePolicy.DROP
        || stageContext.isReplayed()
        || !requireNonNull(origins).hasEventTime(stageContext.findSourceName())) {
      context.rejectEvent(
          "Late event: timestamp %d %s, because the watermark is %d"
              .formatted(context.getTimestamp(), effect, context.getWatermark()));
    }
  }
}
