package peers;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.kafka.common.utils.Utils;

/**
 * Sends each query directly to the partition's owner; polls every worker for its partitions every
 * 100 ms.
 */
public final class StreamsQueryClient implements QueryClient {
  private static final int WORKER_COUNT = 4;
  private static final IOException UNAVAILABLE =
      new IOException("Partition is unavailable at this worker");
  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
  private final AtomicReferenceArray<Connection> connections =
      new AtomicReferenceArray<>(WORKER_COUNT);
  private final AtomicIntegerArray owners = new AtomicIntegerArray(Parcels.PARTITION_COUNT);

  private static final class Connection extends ByteToMessageDecoder {
    private final Queue<CompletableFuture<byte[]>> pendingResponses = new ArrayDeque<>();
    private Channel channel;
    private CompletableFuture<Void> ownerRefresh = CompletableFuture.completedFuture(null);

    CompletableFuture<byte[]> sendRequest(int partition, byte[] key) {
      CompletableFuture<byte[]> response = new CompletableFuture<>();
      channel
          .eventLoop()
          .execute(
              () -> {
                if (!channel.isActive()) {
                  response.completeExceptionally(UNAVAILABLE);
                  return;
                }
                pendingResponses.add(response);
                channel.writeAndFlush(
                    channel
                        .alloc()
                        .buffer(2 + key.length)
                        .writeByte(partition)
                        .writeByte(key.length)
                        .writeBytes(key));
              });
      return response;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
      while (input.isReadable() && input.readableBytes() > input.getByte(input.readerIndex())) {
        int length = input.readByte();
        byte[] value = length > 0 ? new byte[length] : null;
        if (value != null) input.readBytes(value);
        if (length < 0) pendingResponses.remove().completeExceptionally(UNAVAILABLE);
        else pendingResponses.remove().complete(value);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      pendingResponses.forEach(response -> response.completeExceptionally(UNAVAILABLE));
    }
  }

  private StreamsQueryClient() {
    refreshOwners();
    Executors.newSingleThreadScheduledExecutor()
        .scheduleWithFixedDelay(this::refreshOwners, 100, 100, TimeUnit.MILLISECONDS);
  }

  private void refreshOwners() {
    for (int i = 0; i < WORKER_COUNT; i++) {
      int workerIndex = i;
      if (connections.get(i) == null || !connections.get(i).channel.isOpen()) {
        Connection connection = new Connection();
        connection.channel =
            new Bootstrap()
                .group(group)
                .channel(NioSocketChannel.class)
                .handler(connection)
                .connect("127.0.0.1", 19400 + i)
                .awaitUninterruptibly()
                .channel();
        connection.channel.pipeline().addFirst(new FlushConsolidationHandler(256, true));
        connections.set(i, connection);
      }
      Connection current = connections.get(i);
      if (!current.ownerRefresh.isDone()) continue;
      current.ownerRefresh =
          current
              .sendRequest(-1, new byte[0])
              .thenAccept(
                  isActive -> {
                    for (int partition = 0; partition < isActive.length; partition++) {
                      if (isActive[partition] == 1) owners.set(partition, workerIndex);
                    }
                  });
    }
  }

  private static int getPartition(byte[] key) {
    return Utils.toPositive(Utils.murmur2(key)) % Parcels.PARTITION_COUNT;
  }

  @Override
  public CompletableFuture<byte[]> queryParcel(String parcelId) {
    return queryWorker(
        owners.get(getPartition(parcelId.getBytes(StandardCharsets.UTF_8))), parcelId);
  }

  @Override
  public CompletableFuture<byte[]> queryWorker(int workerIndex, String parcelId) {
    byte[] key = parcelId.getBytes(StandardCharsets.UTF_8);
    return connections.get(workerIndex).sendRequest(getPartition(key), key);
  }

  public static void main(String[] args) throws Exception {
    new QueryLoad(new StreamsQueryClient(), args).runLoad();
  }
}
