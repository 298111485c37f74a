package io.keyflow.microbench.query;

import io.keyflow.client.Answer;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.StateView;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;

/** Uses one Java client: {@code getAsync} for one key, and {@code getAllAsync} for more. */
final class JavaClientRequester implements Requester {
  private record Request(
      int slot, List<String> keys, CompletableFuture<List<Answer<String>>> answers) {}

  private final KeyflowClient client;
  private final StateView<String> view;
  private final Queue<Request> completedRequests = new ConcurrentLinkedQueue<>();

  JavaClientRequester(String seed, String viewName) {
    client = KeyflowClient.builder(seed).build();
    view = client.getRawView(viewName);
    view.get(ParcelKeys.formatKey(0)); // Connects.
  }

  @Override
  public void sendRequest(int slot, List<String> keys) {
    CompletableFuture<List<Answer<String>>> answers =
        keys.size() == 1
            ? view.getAsync(keys.getFirst()).thenApply(List::of)
            : view.getAllAsync(keys);
    var _ = answers.whenComplete((_, _) -> completedRequests.add(new Request(slot, keys, answers)));
  }

  @Override
  public void pollAnswers(IntConsumer completedSlotConsumer) {
    while (!completedRequests.isEmpty()) {
      Request request = completedRequests.remove();
      List<Answer<String>> answers = request.answers().join();
      for (int index = 0; index < request.keys().size(); index++) {
        byte[] envelope = answers.get(index).getEnvelope();
        ParcelKeys.checkAnswer(request.keys().get(index), envelope, 0, envelope.length);
      }
      completedSlotConsumer.accept(request.slot());
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
