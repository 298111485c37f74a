package io.keyflow.client;

import io.keyflow.client.router.Cancellable;
import io.keyflow.client.router.Envelope;
import io.keyflow.client.router.QueryListener;
import java.util.List;
import java.util.function.Function;

/** Passes the outcomes of a router's subscription to an application's listener. */
final class ViewSubscription<T> implements Subscription, QueryListener {
  private final String key;
  private final Function<Envelope, T> valueDecoder;
  private final AnswerListener<T> listener;
  private volatile Cancellable routerSubscription = Cancellable.NONE;
  private volatile boolean isClosed;

  ViewSubscription(String key, Function<Envelope, T> valueDecoder, AnswerListener<T> listener) {
    this.key = key;
    this.valueDecoder = valueDecoder;
    this.listener = listener;
  }

  void setRouterSubscription(Cancellable subscription) {
    routerSubscription = subscription;
  }

  @Override
  public void onAnswers(List<Envelope> answers) {
    callListener(() -> listener.onAnswer(new Answer<>(key, answers.get(0), valueDecoder)));
  }

  @Override
  public void onTimeout(String cause) {
    callListener(
        () ->
            listener.onError(
                new QueryTimeoutException("The subscription has no answer: " + cause)));
  }

  @Override
  public void onRejection(String cause) {
    callListener(() -> listener.onError(new KeyflowException("The subscription failed: " + cause)));
  }

  @Override
  public void close() {
    isClosed = true;
    routerSubscription.cancel();
  }

  /** A listener's exception must not close the connection that other queries share. */
  private void callListener(Runnable call) {
    try {
      if (!isClosed) {
        call.run();
      }
    } catch (Throwable e) {
      System.getLogger(AnswerListener.class.getName())
          .log(System.Logger.Level.ERROR, "A subscription's listener failed", e);
    }
  }
}
