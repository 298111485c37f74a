package io.keyflow.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.http.HttpRoute;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.query.backend.AttemptLocations;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.security.NodeSecurity;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A real query server over a backend that tests control. In the view {@code length}, the value is
 * the key's length, and the key {@code absent} has no value.
 */
public final class FakeNode implements QueryBackend, AutoCloseable {
  private static final byte[] ABSENT_KEY = "absent".getBytes(UTF_8);
  private static final byte[] LARGE_VALUE = ('"' + "x".repeat(100_000) + '"').getBytes(UTF_8);
  private static final int MAX_BIND_ATTEMPTS = 20;

  private final Set<Runnable> watches = ConcurrentHashMap.newKeySet();
  private final AtomicLong version = new AtomicLong(42);
  private final AtomicLong arrivingQueryCount = new AtomicLong();
  private final AtomicLong prefetchedKeyCount = new AtomicLong();
  private final QueryServer server;
  private final String host;
  private final WitnessedLease lease;
  private volatile List<Endpoint> joiningWorkers = List.of();
  private volatile PrometheusMeterRegistry registry;
  private volatile NodeAddress address;
  private volatile LocationTable table;
  private volatile Consumer<String> readListener = _ -> {};
  private volatile ReadOptions latestOptions = ReadOptions.NONE;
  private volatile byte[] largeValue = LARGE_VALUE;
  private volatile List<String> viewProblems = List.of();
  private volatile boolean areKeyGroupsArriving;
  private volatile boolean isRecoveryPending;
  private volatile String replayedKey = "";
  private volatile boolean isDefaultViewLarge;
  private volatile boolean isJobSuspended;
  private volatile boolean isWaitingForWriter;
  private volatile boolean hasTableLookup;
  private volatile int handoffCount;
  private volatile boolean ready = true;
  private volatile boolean tableCurrent = true;
  private volatile List<String> jobRecords = List.of();
  private volatile List<String> viewNames = List.of("length", "large", "failing");

  public FakeNode() {
    this(Map.of("max-queue-delay", "1m"), NodeSecurity.DISABLED);
  }

  public FakeNode(Map<String, String> settings, NodeSecurity security, HttpRoute... routes) {
    this("127.0.0.1", null, settings, security, routes);
  }

  /** Creates a node on {@code host} whose answers need a witness for {@code lease}, if not null. */
  public FakeNode(
      String host,
      WitnessedLease lease,
      Map<String, String> settings,
      NodeSecurity security,
      HttpRoute... routes) {
    this.host = host;
    this.lease = lease;
    server = startOnFreePort(Settings.bind(QueryConfig.class, settings), security, List.of(routes));
    table = createTable("cluster", 1, this);
  }

  /** Returns a table that gives equal, consecutive ranges to {@code owners}. */
  public static LocationTable createTable(String clusterId, long attempt, FakeNode... owners) {
    List<WorkerLocation> workers = new ArrayList<>();
    for (int index = 0; index < owners.length; index++) {
      var range =
          new KeyGroupRange(
              KeyGroups.COUNT * index / owners.length,
              KeyGroups.COUNT * (index + 1) / owners.length);
      NodeAddress owner = owners[index].address;
      workers.add(
          new WorkerLocation(
              "worker-" + index,
              owner.getRespEndpoint(),
              owner.getHttpEndpoint(),
              List.of(range),
              true));
    }
    return new LocationTable(clusterId, attempt, workers);
  }

  public NodeAddress getAddress() {
    return address;
  }

  public void setTable(LocationTable table) {
    this.table = table;
    server.notifyStatusChanged();
  }

  public void setKeyGroupsArriving(boolean areArriving) {
    areKeyGroupsArriving = areArriving;
    server.notifyStatusChanged();
  }

  /** Begins a recovery between a query's check for one and its read. */
  public void startRecoveryAtNextRead() {
    isRecoveryPending = true;
  }

  public void setJoiningWorkers(List<Endpoint> addresses) {
    joiningWorkers = addresses;
    server.notifyStatusChanged();
  }

  @Override
  public List<Endpoint> getJoiningWorkers() {
    return joiningWorkers;
  }

  /** Changes the job. The values of a view follow its index in {@code names}. */
  public void setViewNames(String... names) {
    viewNames = List.of(names);
    server.notifyStatusChanged();
  }

  /** Changes the job's records that have a creator. */
  public void setJobRecords(String... signatures) {
    jobRecords = List.of(signatures);
    server.notifyStatusChanged();
  }

  @Override
  public List<String> listJobRecords() {
    return jobRecords;
  }

  /** Changes readiness without notifying the server, as the expiry of a lease does. */
  public void setReady(boolean ready) {
    this.ready = ready;
  }

  /** Calls {@code readListener} with the key during each read, as if it were a view function. */
  public void setReadListener(Consumer<String> readListener) {
    this.readListener = readListener;
  }

  /** Makes the value of the view {@code large} a string of {@code length} times {@code x}. */
  public void setLargeValueLength(int length) {
    largeValue = ('"' + "x".repeat(length) + '"').getBytes(UTF_8);
  }

  public void useLargeValueInDefaultView() {
    isDefaultViewLarge = true;
  }

  /** Marks each later answer as one that depends on a reference table. */
  public void enableTableLookups() {
    hasTableLookup = true;
  }

  /** Stops the job. As on a worker, the last location table stays current. */
  public void suspendJob() {
    ready = false;
    isJobSuspended = true;
  }

  /** Sets the number of epochs by which the table is ahead of its attempt. */
  public void setHandoffCount(int count) {
    handoffCount = count;
  }

  @Override
  public AttemptLocations getAttemptLocations() {
    LocationTable current = table;
    return current == null
        ? null
        : new AttemptLocations(current.getEpoch() - handoffCount, current);
  }

  public void waitUntilRedirectsEnd(Duration idleInterval, Duration timeout) {
    server.waitUntilRedirectsEnd(idleInterval, timeout);
  }

  @Override
  public boolean isJobSuspended() {
    return isJobSuspended;
  }

  public List<String> getViewProblems() {
    return viewProblems;
  }

  @Override
  public void setViewProblems(List<String> messages) {
    viewProblems = messages;
  }

  public boolean isViewSlow(String viewName) {
    return registry.get("keyflow.query.view.slow").tag("view", viewName).gauge().value() == 1;
  }

  public void isolate() {
    ready = false;
    tableCurrent = false;
  }

  public long getCount(String counterName, String... tags) {
    return (long) registry.get(counterName).tags(tags).counter().count();
  }

  @Override
  public LocationTable getLocationTable() {
    return table;
  }

  @Override
  public WitnessedLease getWitnessedLease() {
    return lease;
  }

  @Override
  public boolean isTableCurrent() {
    return tableCurrent;
  }

  @Override
  public boolean isReady() {
    return ready && replayedKey.isEmpty();
  }

  @Override
  public boolean isAnswering() {
    return ready;
  }

  /** Starts a recovery in which only {@code key} waits, or ends it if {@code key} is empty. */
  public void setReplayedKey(String key) {
    replayedKey = key;
    setKeyGroupsArriving(!key.isEmpty());
  }

  private boolean isReplayed(byte[] key, int keyLength) {
    return !replayedKey.isEmpty() && replayedKey.equals(new String(key, 0, keyLength, UTF_8));
  }

  @Override
  public List<String> getViewNames() {
    return viewNames;
  }

  @Override
  public BackendReader createReader() {
    return new BackendReader() {
      @Override
      public boolean read(
          int viewIndex, int keyGroup, byte[] key, int keyLength, ReadResult result) {
        return readKey(viewIndex, keyGroup, key, keyLength, result);
      }

      @Override
      public boolean read(
          int viewIndex,
          int keyGroup,
          byte[] key,
          int keyLength,
          ReadOptions options,
          ReadResult result) {
        latestOptions = options;
        return read(viewIndex, keyGroup, key, keyLength, result);
      }

      @Override
      public void addPrefetchKey(int viewIndex, int keyGroup, byte[] key, int keyLength) {
        prefetchedKeyCount.incrementAndGet();
      }

      @Override
      public boolean isWaitingForWriter() {
        return isWaitingForWriter;
      }

      @Override
      public boolean isArriving(int keyGroup) {
        boolean isArriving = areKeyGroupsArriving;
        if (isArriving) {
          arrivingQueryCount.incrementAndGet();
        }
        return isArriving;
      }

      @Override
      public KeyWait getKeyWait(int viewIndex, int keyGroup, byte[] key, int keyLength) {
        if (replayedKey.isEmpty()) {
          return KeyWait.KEY_GROUP;
        }
        return isReplayed(key, keyLength) ? KeyWait.REPLAY : KeyWait.NONE;
      }

      @Override
      public Runnable watchKey(int viewIndex, int keyGroup, byte[] key, Runnable listener) {
        watches.add(listener);
        return () -> watches.remove(listener);
      }
    };
  }

  @Override
  public long getServedAttempt(int keyGroup) {
    LocationTable served = table;
    return ready && served.getOwner(keyGroup).respAddress().port() == address.port()
        ? served.getEpoch()
        : NOT_SERVED;
  }

  public void setWaitingForWriter(boolean isWaitingForWriter) {
    this.isWaitingForWriter = isWaitingForWriter;
  }

  /** Increments the version of every key, which starts at 42. */
  public void changeAllKeys() {
    version.incrementAndGet();
    watches.forEach(Runnable::run);
  }

  /** Returns how often a query has found its key group arriving. */
  public long getArrivingQueryCount() {
    return arrivingQueryCount.get();
  }

  public long getPrefetchedKeyCount() {
    return prefetchedKeyCount.get();
  }

  public ReadOptions getLatestOptions() {
    return latestOptions;
  }

  public int getWatchCount() {
    return watches.size();
  }

  private boolean readKey(
      int viewIndex, int keyGroup, byte[] key, int keyLength, ReadResult result) {
    if (isRecoveryPending) {
      isRecoveryPending = false;
      ready = false;
      areKeyGroupsArriving = true;
    }
    long readVersion = version.get();
    LocationTable served = table;
    if (!ready
        || isReplayed(key, keyLength)
        || served.getOwner(keyGroup).respAddress().port() != address.port()) {
      return false;
    }
    readListener.accept(new String(key, 0, keyLength, UTF_8));
    byte[] json =
        switch (viewIndex) {
          case 0 ->
              isDefaultViewLarge
                  ? largeValue
                  : ("{\"key_length\":" + keyLength + "}").getBytes(UTF_8);
          case 1 -> largeValue;
          default -> throw new IllegalStateException("first line\r\n+second line");
        };
    if (Arrays.equals(key, 0, keyLength, ABSENT_KEY, 0, ABSENT_KEY.length)) {
      result.setAbsent(served.getEpoch(), readVersion, 5);
    } else {
      result.setValue(served.getEpoch(), readVersion, 5, json, json.length);
    }
    result.setTableLookup(hasTableLookup);
    return true;
  }

  @Override
  public void close() {
    server.close();
  }

  private QueryServer startOnFreePort(
      QueryConfig config, NodeSecurity security, List<HttpRoute> routes) {
    for (int attempt = 1; ; attempt++) {
      var node =
          Settings.bind(
              NodeConfig.class,
              Map.of(
                  "listen-host",
                  host,
                  "port",
                  Integer.toString(ThreadLocalRandom.current().nextInt(31_100, 32_700))));
      address = node.getAdvertisedAddress();
      registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      try {
        return QueryServer.start(config, node, security, registry, this, routes);
      } catch (IOException e) {
        if (attempt == MAX_BIND_ATTEMPTS) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }
}
