package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.router.Envelope;
import io.keyflow.client.router.QueryListener;
import io.keyflow.routing.InputPosition;
import io.keyflow.routing.KeyGroups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Reads one view of the job. Thread-safe.
 *
 * <p>Every method retries across moves and recoveries until its timeout, which defaults to the
 * client's, and then fails with {@link QueryTimeoutException}. Futures complete on an I/O thread,
 * so dependent actions must not block.
 */
public final class StateView<T> {
  private final KeyflowClient client;
  private final ViewSelector selector;
  private final byte[] viewName;
  private final Function<Envelope, T> valueDecoder;

  StateView(KeyflowClient client, String viewName, Function<Envelope, T> valueDecoder) {
    this(client, ViewSelector.parse(viewName), valueDecoder);
  }

  private StateView(
      KeyflowClient client, ViewSelector selector, Function<Envelope, T> valueDecoder) {
    this.client = client;
    this.selector = selector;
    this.viewName = encodeText("view name with its options", selector.toString());
    this.valueDecoder = valueDecoder;
  }

  /** Reads {@code key}. */
  public Answer<T> get(String key) {
    return awaitResult(getAsync(key));
  }

  /** Reads {@code key} within {@code timeout}. */
  public Answer<T> get(String key, Duration timeout) {
    return awaitResult(getAsync(key, timeout));
  }

  /** Starts {@link #get(String)}. */
  public CompletableFuture<Answer<T>> getAsync(String key) {
    return getAsync(key, client.getTimeout());
  }

  /** Starts {@link #get(String, Duration)}. */
  public CompletableFuture<Answer<T>> getAsync(String key, Duration timeout) {
    return submitQuery(
        List.of(key), timeout, envelopes -> new Answer<>(key, envelopes.get(0), valueDecoder));
  }

  /**
   * Reads {@code keys} from their owners in parallel. The answers are in key order and of one
   * attempt, but are not a snapshot of one instant.
   */
  public List<Answer<T>> getAll(List<String> keys) {
    return awaitResult(getAllAsync(keys));
  }

  /** Like {@link #getAll(List)}, within {@code timeout} for all keys together. */
  public List<Answer<T>> getAll(List<String> keys, Duration timeout) {
    return awaitResult(getAllAsync(keys, timeout));
  }

  /** Starts {@link #getAll(List)}. */
  public CompletableFuture<List<Answer<T>>> getAllAsync(List<String> keys) {
    return getAllAsync(keys, client.getTimeout());
  }

  /** Starts {@link #getAll(List, Duration)}. */
  public CompletableFuture<List<Answer<T>>> getAllAsync(List<String> keys, Duration timeout) {
    List<String> copiedKeys = List.copyOf(keys);
    return submitQuery(
        copiedKeys,
        timeout,
        envelopes ->
            IntStream.range(0, copiedKeys.size())
                .mapToObj(
                    index ->
                        new Answer<>(copiedKeys.get(index), envelopes.get(index), valueDecoder))
                .toList());
  }

  /**
   * Passes the answer for {@code key} to {@code listener}, now and after each change, until the
   * subscription or the client is closed. It follows the key across moves and recoveries. A
   * listener that is slower than the changes receives the latest one.
   *
   * @throws IllegalStateException if this view is the result of {@code after} or {@link #saved}
   */
  public Subscription subscribe(String key, AnswerListener<T> listener) {
    if (!selector.listConditions().isEmpty()) {
      throw new IllegalStateException(
          "A subscription follows the live state, so it cannot have " + selector.listConditions());
    }
    var subscription =
        new ViewSubscription<>(
            key, valueDecoder, Objects.requireNonNull(listener, "listener must not be null"));
    subscription.setRouterSubscription(
        client.subscribe(viewName, encodeText("key", key), subscription));
    return subscription;
  }

  /** Returns this paged view at the page that a {@link Page#nextCursor} names. */
  public StateView<T> withCursor(String cursor) {
    return new StateView<>(client, selector.withCursor(cursor), valueDecoder);
  }

  /** Returns this view with a parameter, such as {@code limit}, that replaces one of that name. */
  public StateView<T> withParameter(String name, String value) {
    encodeText("parameter name", name);
    encodeText("parameter " + name, value);
    return new StateView<>(client, selector.withParameter(name, value), valueDecoder);
  }

  /**
   * Returns this view for reads whose answers reflect one more record, and the earlier records of
   * its partition. They wait until the view's stage has applied it.
   *
   * @param source the name of the job's source
   * @param partition with {@code offset}, what the Kafka producer has reported for the record
   */
  public StateView<T> after(String source, int partition, long offset) {
    return after(source, Integer.toString(partition), offset);
  }

  /** Like {@link #after(String, int, long)}, for a partition with a name, such as a file. */
  public StateView<T> after(String source, String partition, long offset) {
    encodeText("partition", partition);
    return new StateView<>(
        client,
        selector.addOption("after", new InputPosition(source, partition, offset).toString()),
        valueDecoder);
  }

  /**
   * Returns this view for reads whose answers no recovery takes back. A read of a key that has
   * changed since the last saved checkpoint waits for the next one.
   */
  public StateView<T> saved() {
    return withParameter("isolation", "saved");
  }

  private <R> CompletableFuture<R> submitQuery(
      List<String> keys, Duration timeout, Function<List<Envelope>, R> resultMapper) {
    List<byte[]> encodedKeys = new ArrayList<>(keys.size());
    for (String key : keys) {
      encodedKeys.add(encodeText("key", key));
    }
    var result = new CompletableFuture<R>();
    client.submitQuery(
        viewName,
        encodedKeys,
        timeout,
        new QueryListener() {
          @Override
          public void onAnswers(List<Envelope> answers) {
            result.complete(resultMapper.apply(answers));
          }

          @Override
          public void onTimeout(String cause) {
            List<String> conditions = selector.listConditions();
            result.completeExceptionally(
                new QueryTimeoutException(
                    "No answer within "
                        + timeout.toMillis()
                        + " ms: "
                        + cause
                        + (conditions.isEmpty() ? "" : " " + conditions)));
          }

          @Override
          public void onRejection(String cause) {
            result.completeExceptionally(new KeyflowException("The query failed: " + cause));
          }
        });
    return result;
  }

  private <R> R awaitResult(CompletableFuture<R> result) {
    client.checkBlockingAllowed();
    try {
      return result.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeyflowException("Interrupted while waiting for an answer", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof KeyflowException failure) {
        // Replaces the I/O thread's stack trace with the caller's.
        failure.fillInStackTrace();
        throw failure;
      }
      throw new KeyflowException("The query failed", e);
    }
  }

  /** Rejects unpaired surrogates, which encoding would replace so that another key is read. */
  private static byte[] encodeText(String parameterName, String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(
            "The %s has an unpaired surrogate at index %d".formatted(parameterName, index));
      }
      index += Character.charCount(codePoint);
    }
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length > KeyGroups.MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "The %s has %d bytes in UTF-8; the limit is %d"
              .formatted(parameterName, bytes.length, KeyGroups.MAX_KEY_BYTES));
    }
    return bytes;
  }
}
