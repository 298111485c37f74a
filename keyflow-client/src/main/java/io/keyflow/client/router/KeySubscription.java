package io.keyflow.client.router;

import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroups;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Follows one key. An ordinary read finds an owner that answers, and the subscription is then made
 * there. When that ends, or the table names another owner, it starts again with a read. Since an
 * owner first pushes the current answer, no change is missed in between.
 *
 * <p>Invariant: per cluster, the attempts and versions of the delivered answers never decrease.
 */
final class KeySubscription implements QueryListener, QueryTransport.PushListener {
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final KeySubscriptions parent;
  private final QueryRouter router;
  private final byte[] viewName;
  private final byte[] key;
  private final long timeoutNanos;
  private final QueryListener listener;
  private final Backoff backoff;

  /** The backoff timer, or the subscription at {@code owner}. */
  private Cancellable pendingStep = Cancellable.NONE;

  private Cancellable probe = Cancellable.NONE;
  private @Nullable Endpoint owner;
  private String clusterId = "";
  private long attempt;
  private long version;
  private long valueChecksum;
  private boolean hasReportedError;
  private boolean isClosed;

  KeySubscription(
      KeySubscriptions parent,
      byte[] viewName,
      byte[] key,
      long timeoutNanos,
      QueryListener listener) {
    this.parent = parent;
    this.router = parent.getRouter();
    this.viewName = viewName;
    this.key = key;
    this.timeoutNanos = timeoutNanos;
    this.listener = listener;
    backoff = new Backoff(MAX_BACKOFF_NANOS, parent.getEnvironment().random());
  }

  void startRead() {
    router.submitQuery(viewName, List.of(key), timeoutNanos, this);
  }

  void onTableChanged() {
    if (owner != null
        && !(owner.equals(findOwner()) && clusterId.equals(router.getTable().getClusterId()))) {
      scheduleRead();
    }
  }

  void onSilence(long silenceNanos) {
    if (silenceNanos >= timeoutNanos) {
      onTimeout("worker " + owner + " has not reported that it is ready");
    }
  }

  void close() {
    isClosed = true;
    cancelPendingStep();
  }

  @Override
  public void onAnswers(List<Envelope> answers) {
    if (isClosed) {
      return;
    }
    deliverAnswer(answers.get(0));
    Endpoint worker = findOwner();
    owner = worker;
    probe = parent.probeWorker(worker, this);
    pendingStep =
        parent.getEnvironment().transport().subscribeToKey(worker, clusterId, viewName, key, this);
  }

  @Override
  public void onTimeout(String cause) {
    reportError(() -> listener.onTimeout(cause));
    scheduleRead();
  }

  @Override
  public void onRejection(String cause) {
    onViewFailure(cause);
    scheduleRead();
  }

  @Override
  public void onAnswer(Envelope envelope) {
    if (owner == null || envelope.getAttempt() < router.getHighestAttempt()) {
      scheduleRead();
      return;
    }
    backoff.reset();
    router.recordAttempt(owner, envelope.getAttempt());
    deliverAnswer(envelope);
  }

  @Override
  public void onViewFailure(String cause) {
    reportError(() -> listener.onRejection(cause));
  }

  @Override
  public void onFailure(String cause, boolean retryable) {
    if (!retryable) {
      onViewFailure(cause);
    }
    scheduleRead();
  }

  private Endpoint findOwner() {
    return router.getTable().getOwner(KeyGroups.getKeyGroup(key)).respAddress();
  }

  /** A row of a reference table can change the value without a new version. */
  private void deliverAnswer(Envelope envelope) {
    var checksum = new CRC32C();
    checksum.update(envelope.getBytes(), envelope.getValueOffset(), envelope.getValueLength());
    if (hasReportedError
        || !clusterId.equals(router.getTable().getClusterId())
        || envelope.getAttempt() > attempt
        || envelope.getVersion() > version
        || (envelope.getVersion() == version && checksum.getValue() != valueChecksum)) {
      valueChecksum = checksum.getValue();
      hasReportedError = false;
      clusterId = router.getTable().getClusterId();
      attempt = envelope.getAttempt();
      version = envelope.getVersion();
      listener.onAnswers(List.of(envelope));
    }
  }

  /** Reports only the first of consecutive errors. */
  private void reportError(Runnable report) {
    if (!isClosed && !hasReportedError) {
      hasReportedError = true;
      report.run();
    }
  }

  private void scheduleRead() {
    cancelPendingStep();
    if (!isClosed) {
      pendingStep =
          parent.getEnvironment().timers().schedule(backoff.takeDelayNanos(), this::startRead);
    }
  }

  private void cancelPendingStep() {
    pendingStep.cancel();
    probe.cancel();
    pendingStep = Cancellable.NONE;
    probe = Cancellable.NONE;
    owner = null;
  }
}
