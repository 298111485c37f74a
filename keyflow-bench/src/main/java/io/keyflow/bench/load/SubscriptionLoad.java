package io.keyflow.bench.load;

import io.keyflow.bench.check.LocationAnswer;
import io.keyflow.bench.report.Timeline;
import io.keyflow.bench.workload.Workload;
import io.keyflow.cli.Polling;
import io.keyflow.client.Answer;
import io.keyflow.client.AnswerListener;
import io.keyflow.client.KeyflowException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Subscribes to evenly spaced parcels of one shard, checks every push, and times every scan of
 * those parcels until its push. Thread-safe, except that one thread starts and verifies it.
 */
final class SubscriptionLoad {
  private record SentScan(int scanCount, long sentMicros) {}

  private final LoadContext context;
  private final int parcelsPerSubscription;
  private final AtomicReferenceArray<ParcelListener> listenersByPosition;
  private final List<Integer> parcelIndexes = new ArrayList<>();

  SubscriptionLoad(LoadContext context) {
    Workload workload = context.workload();
    this.context = context;
    parcelsPerSubscription = workload.parcelCount() / Math.max(1, workload.subscriptionCount());
    listenersByPosition = new AtomicReferenceArray<>(workload.subscriptionCount());
  }

  /** Starts the subscriptions that have not started. They last until {@code clients} are closed. */
  void startSubscriptions(QueryClients clients) {
    for (int position = 0; position < listenersByPosition.length(); position++) {
      int parcelIndex = position * parcelsPerSubscription;
      if (listenersByPosition.get(position) == null
          && context.oracle().getShard().containsParcel(parcelIndex)) {
        var listener = new ParcelListener(parcelIndex);
        listenersByPosition.set(position, listener);
        parcelIndexes.add(parcelIndex);
        var _ =
            clients
                .getView(position, "location")
                .subscribe(context.oracle().getModel().getParcelId(parcelIndex), listener);
      }
    }
  }

  /** Call it before the scan is counted and sent. */
  void recordScan(int parcelIndex, long nowMicros) {
    int position = parcelIndex / parcelsPerSubscription;
    if (position < listenersByPosition.length()
        && parcelIndex == position * parcelsPerSubscription) {
      ParcelListener listener = listenersByPosition.get(position);
      if (listener != null) {
        listener.unpushedScans.add(
            new SentScan(context.oracle().getProducedCount(parcelIndex) + 1, nowMicros));
      }
    }
  }

  /** Checks that every subscription receives its parcel's last scan within {@code timeout}. */
  void verifyFinalPushes(Duration timeout) {
    Polling.waitUntil(
        timeout, () -> parcelIndexes.stream().allMatch(context.checker()::hasFinalPush));
    parcelIndexes.forEach(context.checker()::checkFinalPush);
  }

  private final class ParcelListener implements AnswerListener<String> {
    private final int parcelIndex;
    private final Queue<SentScan> unpushedScans = new ConcurrentLinkedQueue<>();

    ParcelListener(int parcelIndex) {
      this.parcelIndex = parcelIndex;
    }

    @Override
    public void onAnswer(Answer<String> push) {
      long nowMicros = LoadClock.getMicros();
      LocationAnswer answer =
          context.checker().checkPush(parcelIndex, push.getEnvelope(), nowMicros / 1000);
      while (answer != null
          && !unpushedScans.isEmpty()
          && unpushedScans.element().scanCount() <= answer.getScanCount()) {
        long sentMicros = unpushedScans.remove().sentMicros();
        context
            .timeline()
            .recordDuration(
                Timeline.Distribution.PUSH_DELAY, sentMicros / 1000, nowMicros - sentMicros);
      }
    }

    @Override
    public void onError(KeyflowException error) {
      // A fault can outlast the client's timeout. The final check shows that the pushes resumed.
    }
  }
}
