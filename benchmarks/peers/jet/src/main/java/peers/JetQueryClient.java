package peers;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.client.config.RoutingMode;
import com.hazelcast.map.IMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the summary IMap with a partition-aware client, and with a second client attached to worker
 * 2.
 */
public final class JetQueryClient implements QueryClient {
  static final List<String> MEMBER_ADDRESSES =
      List.of("127.0.0.1:19500", "127.0.0.1:19501", "127.0.0.1:19502", "127.0.0.1:19503");
  private static final int PAUSED_WORKER_INDEX = 2;
  private final IMap<String, byte[]> routedMap =
      connectMap(RoutingMode.ALL_MEMBERS, MEMBER_ADDRESSES);
  private final IMap<String, byte[]> singleMemberMap =
      connectMap(RoutingMode.SINGLE_MEMBER, List.of(MEMBER_ADDRESSES.get(PAUSED_WORKER_INDEX)));

  private static IMap<String, byte[]> connectMap(RoutingMode routingMode, List<String> addresses) {
    ClientConfig config = new ClientConfig().setClusterName("peers");
    config.setProperty("hazelcast.phone.home.enabled", "false");
    config.setProperty("hazelcast.logging.type", "slf4j");
    config.getMetricsConfig().setEnabled(false);
    config.getNetworkConfig().setAddresses(addresses).getAutoDetectionConfig().setEnabled(false);
    config.getNetworkConfig().getClusterRoutingConfig().setRoutingMode(routingMode);
    return HazelcastClient.newHazelcastClient(config).getMap("summary");
  }

  @Override
  public CompletableFuture<byte[]> queryParcel(String parcelId) {
    return routedMap.getAsync(parcelId).toCompletableFuture();
  }

  @Override
  public CompletableFuture<byte[]> queryWorker(int workerIndex, String parcelId) {
    if (workerIndex != PAUSED_WORKER_INDEX) {
      throw new IllegalArgumentException(
          "workerIndex=" + workerIndex + ", expected " + PAUSED_WORKER_INDEX);
    }
    return singleMemberMap.getAsync(parcelId).toCompletableFuture();
  }

  public static void main(String[] args) throws Exception {
    new QueryLoad(new JetQueryClient(), args).runLoad();
  }
}
