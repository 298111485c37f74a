package io.keyflow.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.check.AnswerChecker.Request;
import io.keyflow.bench.report.Counter;
import io.keyflow.bench.workload.Shard;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raw RESP readers that expose a deposed owner, which a routing client would avoid or hide. There
 * is one per address that a redirect has ever named. It keeps asking that address for the keys that
 * were redirected to it, without waiting for replies, so a paused worker resumes with queries in
 * its socket that were sent after its successor began to answer.
 *
 * <p>Each connection has a sending and a receiving virtual thread.
 */
final class DirectReaders implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectReaders.class);
  private static final int QUERIES_PER_SECOND = 250;
  private static final int PARCELS_PER_NODE = 16;
  private static final int MAX_PENDING_REQUEST_COUNT = 1000;

  private final LoadContext context;
  private final SocketFactory socketFactory;
  private final Optional<String> token;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, AtomicIntegerArray> parcelsByAddress = new ConcurrentHashMap<>();

  DirectReaders(LoadContext context) {
    this.context = context;
    socketFactory =
        context
            .target()
            .access()
            .caFile()
            .<SocketFactory>map(file -> AdminClient.createSslContext(file).getSocketFactory())
            .orElse(SocketFactory.getDefault());
    token = context.target().access().readToken();
    context.target().getSeedAddresses().forEach(address -> assignParcel(address, sampleParcel()));
  }

  /**
   * Replaces one of the parcels that {@code address} is asked for, and starts its reader if new.
   */
  private synchronized void assignParcel(String address, int parcelIndex) {
    AtomicIntegerArray parcels = parcelsByAddress.get(address);
    if (parcels != null) {
      parcels.set(ThreadLocalRandom.current().nextInt(PARCELS_PER_NODE), parcelIndex);
    } else if (!executor.isShutdown()) {
      var initialParcels =
          new AtomicIntegerArray(
              IntStream.generate(() -> parcelIndex).limit(PARCELS_PER_NODE).toArray());
      parcelsByAddress.put(address, initialParcels);
      executor.execute(() -> runReader(address, initialParcels));
    }
  }

  private void runReader(String address, AtomicIntegerArray parcels) {
    try {
      while (!executor.isShutdown()) {
        try (var connection = new RespConnection(socketFactory, Endpoint.parse(address))) {
          sendQueries(address, connection, parcels);
        } catch (IOException exception) {
          LOG.debug("The direct reader of {} will reconnect", address, exception);
        }
        sleepBetweenQueries();
      }
    } catch (InterruptedException | RejectedExecutionException _) {
      LOG.debug("The direct reader of {} was closed", address);
    }
  }

  private void sendQueries(String address, RespConnection connection, AtomicIntegerArray parcels)
      throws IOException, InterruptedException {
    if (token.isPresent()) {
      connection.sendCommand("AUTH", token.get());
      connection.readReply();
    }
    BlockingQueue<Request> pendingRequests = new LinkedBlockingQueue<>(MAX_PENDING_REQUEST_COUNT);
    Future<?> receiver =
        executor.submit(
            () -> {
              while (true) {
                RespConnection.Reply reply = connection.readReply();
                handleReply(address, pendingRequests.remove(), reply);
              }
            });
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (!receiver.isDone()) {
      int parcelIndex =
          random.nextInt(4) == 0 ? sampleParcel() : parcels.get(random.nextInt(PARCELS_PER_NODE));
      Request request = context.checker().beginRequest(parcelIndex, LoadClock.getMillis());
      if (pendingRequests.offer(request)) {
        connection.sendCommand("GET", context.oracle().getModel().getParcelId(parcelIndex));
      }
      sleepBetweenQueries();
    }
  }

  private void handleReply(String address, Request request, RespConnection.Reply reply) {
    String text = reply.text();
    if (reply.type() != '-') {
      context.checker().checkReply(request, text.getBytes(UTF_8), address, LoadClock.getMillis());
      context.timeline().recordValue(Counter.DIRECT_ANSWERS, request.sentMillis(), 1);
    } else if (text.startsWith("MOVED ")) {
      assignParcel(text.substring(text.lastIndexOf(' ') + 1), request.parcelIndex());
    } else if (!context.target().getSeedAddresses().contains(address)) {
      context.timeline().recordValue(Counter.DIRECT_REFUSALS, request.sentMillis(), 1);
    }
  }

  /** Samples from few parcels, so that several nodes are asked for each of them. */
  private int sampleParcel() {
    Shard shard = context.oracle().getShard();
    int firstIndex = context.population().getFirstActiveIndex(LoadClock.getMillis());
    // The first active parcel changes continuously, and the samples only ten times in a TTL.
    firstIndex -= firstIndex % Math.ceilDiv(context.workload().parcelCount(), 10);
    return shard.toParcelIndex(
        shard.toLocalIndex(firstIndex)
            + ThreadLocalRandom.current()
                .nextInt(PARCELS_PER_NODE * (1 + parcelsByAddress.size())));
  }

  private void sleepBetweenQueries() throws InterruptedException {
    Thread.sleep(Duration.ofSeconds(parcelsByAddress.size()).dividedBy(QUERIES_PER_SECOND));
  }

  /** Interrupting a virtual thread closes the socket on which it is blocked. */
  @Override
  public void close() {
    synchronized (this) {
      executor.shutdownNow();
    }
    executor.close();
  }
}
